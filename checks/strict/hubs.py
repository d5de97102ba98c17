"""The brief's fan-out and skew, scaled down: python -m checks.strict.hubs

Five sellers share 2M followers, on four workers of one core. Bystanders are read all the time.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import graphtide

FOLLOWERS, SELLERS, OTHERS = 10 + np.arange(2_000_000), np.arange(5), 10**9 + np.arange(100_000)
rng = np.random.default_rng(0)


def cli(*words):
    words = [sys.executable, "-m", "graphtide", *map(str, words), "--dir", str(top / "c")]
    return subprocess.run(words, capture_output=True, text=True, timeout=280, check=True).stdout


def cpu():
    nodes = json.loads(cli("status", "--json"))["nodes"]
    return np.array([node["worker"]["cpu_s"] for node in nodes if node["worker"]])


def watch(name, step):
    before, began, marked, reads, refused = cpu(), time.monotonic(), 0, 0, 0
    while time.monotonic() < began + 15:
        try:
            step(reads)
        except graphtide.Overloaded:
            refused += 1
        marked += client.read(rng.choice(OTHERS, 64)).stale.any()
        reads += 1
        time.sleep(max(0, began + reads / 20 - time.monotonic()))
    used = cpu() - before
    print(
        f"{name}: {marked} of {reads} reads marked, {refused} refused; "
        f"CPU by worker {used.round(1)}"
    )
    time.sleep(5)


def sale(_):
    hot = np.where(rng.random(2000) < 0.4, OTHERS[0], rng.choice(OTHERS, 2000))
    client.add_edges(rng.choice(OTHERS, 2000), hot)


with tempfile.TemporaryDirectory() as temp:
    top = Path(temp)
    ids = np.concatenate([SELLERS, FOLLOWERS, OTHERS])
    rows = pa.FixedSizeListArray.from_arrays(rng.normal(size=16 * len(ids)).astype(np.float32), 16)
    edges = {"src": np.tile(FOLLOWERS, 5), "dst": SELLERS.repeat(len(FOLLOWERS))}
    for name, columns in (("vertices", {"id": ids, "features": rows}), ("edges", edges)):
        (top / "g" / name).mkdir(parents=True)
        pq.write_table(pa.table(columns), top / "g" / name / "0.parquet")
    try:
        cli("up", "--workers", 4, "--cores", 1, "--graph", top / "g")
        with graphtide.connect(top / "c") as client:
            watch("control", lambda _: client.add_edges(*rng.choice(OTHERS, (2, 5))))
            watch(
                "100 edges a second on the sellers",
                lambda _: client.add_edges(rng.choice(FOLLOWERS, 5), SELLERS),
            )
            watch(
                "the sellers' features, each second",
                lambda n: n % 20 or client.set_features(SELLERS, rng.normal(size=(5, 16))),
            )
            watch("40,000 a second, 40% to one vertex", sale)
    finally:
        cli("down")
