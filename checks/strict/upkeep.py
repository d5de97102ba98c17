"""Audits, bad records, and what must not pile up: python -m checks.strict.upkeep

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
from mmap import PAGESIZE
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

import graphtide
from checks.independent import network
from checks.independent.faults import _paused, _signal, _workers
from checks.independent.workload import save_model
from checks.strict import run, sheet, sources
from checks.strict.sheet import DIR, TOP, cli, copies, http, ok, raises, status

TRIALS = []
trial = TRIALS.append
_GRAPHTIDE = [sys.executable, "-m", "graphtide"]


def start(verb, *words):
    words = [*_GRAPHTIDE, verb, "--dir", DIR, *words]
    return subprocess.Popen(list(map(str, words)), stdout=subprocess.DEVNULL)


def killed_after(seconds, *words):
    with start(*words) as process:
        time.sleep(seconds)
        process.kill()


def soon(is_done, seconds=60):
    deadline = time.monotonic() + seconds
    while not is_done():
        assert time.monotonic() < deadline, f"not within {seconds} s"
        time.sleep(0.5)


def metric(name):
    text = http("/metrics")[1].decode()
    return float(re.search(rf"^graphtide_{re.escape(name)} (\S+)", text, re.MULTILINE)[1])


def follow(mapping, *options):
    (TOP / "mapping.toml").write_text(mapping)
    return "ingest", "--follow", TOP / "mapping.toml", *options


def letters(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


@trial
def bad_records_of_kafka(c):
    """Record n adds the edge to n, but every tenth from the sixth is bad in one of four ways."""
    bad = [b"{", b"\xff\x00", b'{"src": 21, "dst": -1}', b'{"op": 2, "src": 21, "features": [1]}']
    settings, dead = {"bootstrap.servers": "127.0.0.1:9092"}, TOP / "kafka.jsonl"
    mapping = sources._KAFKA.format(number=0)
    with sources._broker(TOP):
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
def bad_records_of_postgres(c):
    """A row is spoilt, and then mended. Its old edge must go, and its new one come."""
    dead = TOP / "postgres.jsonl"
    TOP.chmod(0o711)
    with sources._database(TOP / "postgres"), psycopg.connect(sources._URL, autocommit=True) as db:
        db.execute(sources._TABLES.partition("INSERT")[0])
        db.execute("INSERT INTO follows (src, dst) VALUES (22, 1), (22, 2)")
        with start(*follow(sources._POSTGRES)) as connector:
            soon(lambda: copies(22) == [1, 2])
            db.execute("INSERT INTO follows (src, dst) VALUES (22, 3)")
            db.execute("UPDATE follows SET dst = -7 WHERE dst = 1")
            db.execute("INSERT INTO follows (src, dst) VALUES (22, 4)")
            assert connector.wait(30)
        assert copies(22) == [1, 2, 3]
        with start(*follow(sources._POSTGRES, "--dead-letter", dead)) as connector:
            try:
                soon(lambda: copies(22) == [2, 3, 4])
                assert "-7" in json.dumps(letters(dead)[0]["record"]), letters(dead)
                db.execute("UPDATE follows SET dst = 5 WHERE dst = -7")
                soon(lambda: copies(22) == [2, 3, 4, 5])
            finally:
                connector.kill()


@trial
def readyz_needs_a_read(c):
    assert http("/readyz", role=None)[0] == 200
    with _paused([worker["pid"] for worker in _workers(status())]):
        time.sleep(3)
        assert (http("/readyz", role=None)[0], http("/healthz", role=None)[0]) == (503, 200)
    soon(lambda: http("/readyz", role=None)[0] == 200 and not status()["amiss"])


@trial
def loaded_graph_outlives_a_disk(c):
    """Each vertex is listed twice. A disk is lost as soon as `up` returns, with every process."""
    other, graph = TOP / "other", TOP / "twice"
    rows = pa.FixedSizeListArray.from_arrays(np.repeat(np.float32([1, 2]), 16 * 500), 16)
    (graph / "vertices").mkdir(parents=True), (graph / "edges").mkdir()
    vertices = pa.table({"id": np.arange(1000) % 500, "features": rows})
    pq.write_table(vertices, graph / "vertices/0.parquet")
    pq.write_table(pa.table({"src": [24], "dst": [1]}), graph / "edges/0.parquet")
    try:
        ok("up", "--workers", 1, "--cores", 1, "--graph", graph, dir=other)
        nodes = json.loads(ok("status", "--json", dir=other))["nodes"]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            _signal([pid for node in nodes for pid in node["pids"]], number)
        time.sleep(1)
        run._empty(Path(random.choice([n["dir"] for n in nodes if "log" in n["roles"]])))
        ok("up", dir=other)
        assert copies(24, other) == [1]
        found = Counter(row[0] for row in pq.read_table(TOP / "b/vertices")[1].to_pylist())
        assert found == {2: 500}, found
    finally:
        cli("down", dir=other)


def piles():
    """Each of these is counted."""
    files = [path for path in DIR.rglob("*") if path.is_file()]
    return {
        "snapshots": sum(path.parent.name == "snapshots" for path in files),
        "folders": len([*DIR.glob("nodes/*"), *DIR.glob("cluster.run/*")]),
        "keys": metric("registry_keys"),
        "registry": metric('log_bytes{stream="registry"}'),
    }


@trial
def nothing_piles_up(c):
    """After four rollouts every bound is reached. Four more, with kills, may add nothing."""
    counted = []
    for number in range(8):
        save_model((16, 256, 16), model := TOP / "next.safetensors")
        ok("rollout", "--model", model)
        for turn in range(40):
            c.add_edges(*np.random.default_rng().integers(10**5, 2 * 10**5, (2, 500)))
            time.sleep(0.1)
            if turn == 20 and number % 2:
                os.kill(random.choice(_workers(status()))["pid"], signal.SIGKILL)
        if number % 4 == 3:
            soon(lambda: not status()["amiss"] and not status()["warnings"])
            time.sleep(20)
            counted.append(piles())
    print("   ", *counted)
    allowed = counted[0] | {"registry": counted[0]["registry"] + model.stat().st_size / 2}
    assert all(0 < count <= allowed[name] for name, count in counted[1].items())


@trial
def leftovers_are_removed(c):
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
def drafts_are_removed(c):
    (dumps := TOP / "dumps").mkdir()
    for verb in ("dump", "backup"):
        with start(verb, dumps / verb) as command:
            while command.poll() is None and not list(dumps.glob(".*")):
                time.sleep(0.001)
            command.kill()
        assert list(dumps.glob(".*")), "this shows nothing"
        ok(verb, dumps / verb)
        assert not list(dumps.glob(".*"))


def resident_pages(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    with Path(f"/proc/{pid}/pagemap").open("rb") as table:
        for found in re.finditer(r"^(\w+)-(\w+) rw-p \w+ 00:00 ", maps, re.MULTILINE):
            first, end = (int(address, 16) // PAGESIZE for address in found.groups())
            entries = np.frombuffer(
                os.pread(table.fileno(), 8 * (end - first), 8 * first), np.int64
            )
            yield from ((first + np.flatnonzero(entries < 0)) * PAGESIZE).tolist()


def rot(pid, old, new):
    """Replace these bytes all over a process's own memory."""
    with _paused([pid]), Path(f"/proc/{pid}/mem").open("r+b", buffering=0) as memory:
        for page in resident_pages(pid):
            for each in re.finditer(re.escape(old), os.pread(memory.fileno(), PAGESIZE, page)):
                os.pwrite(memory.fileno(), new, page + each.start())


@trial
def verify_finds_rot(c):
    """A worker that is about to save a snapshot finds rot itself, so these workers save none."""
    other = TOP / "unsaved"
    try:
        ok("up", "--workers", 2, "--cores", 1, "--snapshot-interval", 3600, dir=other)
        with graphtide.connect(other, token=(other / "tokens/write").read_text()) as client:
            rot_each_worker(client, other)
    finally:
        cli("down", dir=other)


def rot_each_worker(c, folder):
    """A hub's features change in a worker's memory: first in its owner's, or in its mirror."""
    rng, fans = np.random.default_rng(), 5000 + np.arange(100)
    c.add_edges(fans, 0 * fans + 25)
    ok("verify", dir=folder)
    for worker in _workers(json.loads(ok("status", "--json", dir=folder))):
        row = np.float32(rng.integers(1, 256, (1, 16)) / 64)  # which no rounding changes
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
def killed_rotation_is_run_again(c):
    old, position = (DIR / "tokens/write").read_text(), c.add_edges([23], [1])
    for seconds in (1.2, 2, 3.5, 6):
        killed_after(seconds, "rotate-tokens")
        ok("rotate-tokens")
        raises(graphtide.Unauthorized, graphtide.connect, DIR, token=old)
        old = (DIR / "tokens/write").read_text()
        assert status()["position"] >= position and copies(23) == [1]


if __name__ == "__main__":
    network.isolate()
    run._call("ip", "link", "set", "lo", "up")
    sheet.main(TRIALS, "--snapshot-interval", 1)
