"""Audits, bad records, and what must not pile up.

It needs root, and Debian's PostgreSQL. It alters the memory of its own workers.
"""

import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from confluent_kafka.cimpl import NewTopic

import graphtide
from graphtide import Client
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import (
    DIR,
    TOP,
    cli,
    copies,
    follow,
    http,
    metric,
    ok,
    raises,
    rot,
    soon,
    start,
    status,
    trial,
)
from graphtide_lab.faults import disks, sandbox
from graphtide_lab.faults.cluster import paused, send_signal, workers
from graphtide_lab.runners.chaos.clients import sources
from graphtide_lab.workloads.checked.social import save_model


def killed_after(seconds: float, *words: Any) -> None:
    with start(*words) as process:
        time.sleep(seconds)
        process.kill()


def letters(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


@trial
def bad_records_of_kafka(c: Client) -> None:
    """Record n adds the edge to n, but every tenth from the sixth is bad in one of four ways."""
    bad = [b"{", b"\xff\x00", b'{"src": 21, "dst": -1}', b'{"op": 2, "src": 21, "features": [1]}']
    settings, dead = sources.BROKER, TOP / "kafka.jsonl"
    mapping = sources.KAFKA.format(number=0)
    with sources.own_broker(TOP):
        admin, producer = AdminClient(settings), Producer(settings)
        admin.create_topics([NewTopic("updates", 1)])["updates"].result()
        for n in range(3000):
            good = json.dumps({"src": 21, "dst": n})
            producer.produce("updates", random.choice(bad) if n % 10 == 5 else good)
        producer.flush()
        done = cli(*follow(mapping))
        assert done.returncode and "offset 5" in done.stderr, done.stderr
        assert copies(21) == list(range(5))
        for kills in range(40):
            options = "--dead-letter", dead, "--rate", 500, "--batch-rows", 20
            killed_after(random.uniform(2, 4), *follow(mapping, *options))
            applied, noted = copies(21), {int(x["offset"].split()[1]) for x in letters(dead)}
            assert applied == [n for n in range(applied[-1] + 1) if n % 10 != 5]
            assert set(range(5, applied[-1], 10)) <= noted <= set(range(5, 3000, 10))
            if applied[-1] == 2999:
                return print("    kills:", kills + 1)
        raise AssertionError("it did not get to the end")


@trial
def bad_records_of_postgres(c: Client) -> None:
    """A row is spoilt, and then mended. Its old edge must go, and its new one come."""
    dead = TOP / "postgres.jsonl"
    TOP.chmod(0o711)
    with (
        sources.own_database(TOP / "postgres"),
        psycopg.connect(sources.URL, autocommit=True) as db,
    ):
        db.execute(sources.TABLES.partition("INSERT")[0])
        db.execute("INSERT INTO follows (src, dst) VALUES (22, 1), (22, 2)")
        with start(*follow(sources.POSTGRES)) as connector:
            soon(lambda: copies(22) == [1, 2])
            db.execute("INSERT INTO follows (src, dst) VALUES (22, 3)")
            db.execute("UPDATE follows SET dst = -7 WHERE dst = 1")
            db.execute("INSERT INTO follows (src, dst) VALUES (22, 4)")
            assert connector.wait(30)
        assert copies(22) == [1, 2, 3]
        with start(*follow(sources.POSTGRES, "--dead-letter", dead)) as connector:
            try:
                soon(lambda: copies(22) == [2, 3, 4])
                assert "-7" in json.dumps(letters(dead)[0]["record"]), letters(dead)
                db.execute("UPDATE follows SET dst = 5 WHERE dst = -7")
                soon(lambda: copies(22) == [2, 3, 4, 5])
            finally:
                connector.kill()


@trial
def readyz_needs_no_worker(c: Client) -> None:
    assert http("/readyz", role=None)[0] == 200
    with paused([worker["pid"] for worker in workers(status())]):
        time.sleep(3)
        assert (http("/readyz", role=None)[0], http("/healthz", role=None)[0]) == (200, 200)
    soon(lambda: http("/readyz", role=None)[0] == 200 and not status()["amiss"])


@trial
def loaded_graph_outlives_a_disk(c: Client) -> None:
    """Each vertex is listed twice. A disk is lost as soon as `up` returns, with every process."""
    other, graph = TOP / "other", TOP / "twice"
    rows = pa.FixedSizeListArray.from_arrays(np.repeat(np.array([1, 2], np.float32), 16 * 500), 16)
    (graph / "vertices").mkdir(parents=True)
    (graph / "edges").mkdir()
    vertices = pa.table({"id": np.arange(1000) % 500, "features": rows})
    pq.write_table(vertices, graph / "vertices/0.parquet")
    pq.write_table(pa.table({"src": [24], "dst": [1]}), graph / "edges/0.parquet")
    try:
        ok("up", "--workers", 1, "--cores", 1, "--graph", graph, dir=other)
        nodes = json.loads(ok("status", "--json", dir=other))["nodes"]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            send_signal([pid for node in nodes for pid in node["pids"]], number)
        time.sleep(1)
        disks.wipe(Path(random.choice([n["dir"] for n in nodes if "log" in n["roles"]])))
        ok("up", dir=other)
        assert copies(24, other) == [1]
        found = Counter(row[0] for row in pq.read_table(TOP / "b/vertices")[1].to_pylist())
        assert found == {2: 500}, found
    finally:
        cli("down", dir=other)


def piles() -> dict[str, float]:
    """Each of these is counted."""
    files = [path for path in DIR.rglob("*") if path.is_file()]
    return {
        "snapshots": sum(path.parent.name == "snapshots" for path in files),
        "folders": len([*DIR.glob("nodes/*"), *DIR.glob("cluster.run/*")]),
        "keys": metric("registry_keys"),
        "registry": metric('log_bytes{stream="registry"}'),
    }


@trial
def nothing_piles_up(c: Client) -> None:
    """After four rollouts every bound is reached. Four more, with kills, may add nothing."""
    counted = []
    for number in range(8):
        save_model((16, 256, 16), model := TOP / "next.safetensors")
        ok("rollout", "--model", model)
        for turn in range(40):
            c.add_edges(*np.random.default_rng().integers(10**5, 2 * 10**5, (2, 500)))
            time.sleep(0.1)
            if turn == 20 and number % 2:
                os.kill(random.choice(workers(status()))["pid"], signal.SIGKILL)
        if number % 4 == 3:
            soon(lambda: not status()["amiss"] and not status()["warnings"])
            time.sleep(20)
            counted.append(piles())
    print("   ", *counted)
    allowed = counted[0] | {"registry": counted[0]["registry"] + model.stat().st_size / 2}
    assert all(0 < count <= allowed[name] for name, count in counted[1].items())


@trial
def leftovers_are_removed(c: Client) -> None:
    """Too much output, and too many versions of the kernels, are planted."""
    for output in (outputs := list(DIR.glob("cluster.run/*/output.log"))):
        with output.open("ab") as file:
            file.write(b"{}\n" * (11 << 20))
    soon(lambda: all(output.stat().st_size <= 32 << 20 for output in outputs), 90)

    for number in range(20):
        (cache := TOP / "kernels" / "graphtide").mkdir(0o700, parents=True, exist_ok=True)
        (cache / f"{number:016x}").mkdir()
    words = [sys.executable, "-c", "import graphtide.node.worker.process"]
    subprocess.run(words, env=os.environ | {"XDG_CACHE_HOME": str(cache.parent)}, check=True)
    assert len(list(cache.iterdir())) == 16


@trial
def drafts_are_removed(c: Client) -> None:
    (dumps := TOP / "dumps").mkdir()
    for verb in ("dump", "backup"):
        with start(verb, dumps / verb) as command:
            while command.poll() is None and not list(dumps.glob(".*")):
                time.sleep(0.001)
            command.kill()
        assert list(dumps.glob(".*")), "this shows nothing"
        ok(verb, dumps / verb)
        assert not list(dumps.glob(".*"))


@trial
def verify_finds_rot(c: Client) -> None:
    """A worker that is about to save a snapshot finds rot itself, so these workers save none."""
    other = TOP / "unsaved"
    try:
        ok("up", "--workers", 2, "--cores", 1, "--snapshot-interval", 3600, dir=other)
        with graphtide.connect(other, token=(other / "tokens/write").read_text()) as client:
            rot_each_worker(client, other)
    finally:
        cli("down", dir=other)


def rot_each_worker(c: Client, folder: Path) -> None:
    """A hub's features change in a worker's memory: first in its owner's, or in its mirror."""
    rng, fans = np.random.default_rng(), 5000 + np.arange(100)
    c.add_edges(fans, 0 * fans + 25)
    ok("verify", dir=folder)
    for worker in workers(json.loads(ok("status", "--json", dir=folder))):
        row = (rng.integers(1, 256, (1, 16)) / 64).astype(np.float32)  # which no rounding changes
        c.read(fans, at_least=c.set_features([25], row))
        rot(worker["pid"], row.tobytes(), (row + 1).tobytes())
        done, said = cli("verify", dir=folder), cli("status", dir=folder).stdout
        print("   ", done.stdout, done.stderr, *re.findall(".*has failed.*", said))
        assert Path(f"/proc/{worker['pid']}").exists(), "it was restarted, so this shows nothing"
        assert done.returncode == 1
        assert "degraded" in said and " has failed" in said, said
        c.read(fans, at_least=c.set_features([25], -row))
        cli("verify", dir=folder)  # which repairs what it finds
        ok("verify", dir=folder)


@trial
def killed_rotation_is_run_again(c: Client) -> None:
    old, position = (DIR / "tokens/write").read_text(), c.add_edges([23], [1])
    for seconds in (1.2, 2, 3.5, 6):
        killed_after(seconds, "rotate-tokens")
        ok("rotate-tokens")
        raises(graphtide.Unauthorized, graphtide.connect, DIR, token=old)
        old = (DIR / "tokens/write").read_text()
        assert status()["position"] >= position and copies(23) == [1]


if __name__ == "__main__":
    sandbox.enter()
    site.main("--snapshot-interval", 1)
