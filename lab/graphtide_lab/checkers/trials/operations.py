"""Timeouts, long histories, loaders, full workers, and connectors that must stop.

It needs root, and Debian's PostgreSQL. It alters the memory of its own workers.
"""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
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
from graphtide import AsyncClient, Client
from graphtide.connectors.debezium_settings import section
from graphtide_lab.checkers.trials import site
from graphtide_lab.checkers.trials.site import (
    DIR,
    GRAPHTIDE,
    TOP,
    another,
    cli,
    copies,
    edge,
    follow,
    gateway_url,
    metric,
    ok,
    pids,
    raises,
    rot,
    soon,
    start,
    status,
    trial,
)
from graphtide_lab.faults import sandbox
from graphtide_lab.faults.cluster import paused, send_signal, workers
from graphtide_lab.runners.chaos.clients import sources

rng = np.random.default_rng()


def timed(call: Callable[..., object], *arguments: Any, **more: Any) -> float:
    began = time.monotonic()
    call(*arguments, **more)
    return time.monotonic() - began


def as_admin(folder: Path, *words: object) -> list[str]:
    """A command that takes no folder."""
    access = json.loads((folder / "client.json").read_text())
    more = ["--log", ",".join(access["urls"]), "--token", access["token"]]
    return list(map(str, [*GRAPHTIDE, *words, *more]))


@trial
def every_call_times_out(c: Client) -> None:
    """With every node paused. A timeout of 3 s is the planted error."""
    calls = {
        "write": (edge(50, 1),),
        "add_edges": ([50], [2]),
        "remove_edges": ([50], [2]),
        "set_features": ([50], np.ones((1, 16))),
        "remove_vertices": ([50],),
        "read": ([50],),
    }

    async def asynchronous(a: AsyncClient, name: str) -> float:
        began = time.monotonic()
        call = getattr(a, name)(*calls[name], timeout=1)
        [error] = await asyncio.gather(call, return_exceptions=True)
        assert isinstance(error, graphtide.Error), error
        return time.monotonic() - began

    async def all_of_them() -> tuple[list[float], float]:
        everyone = [pid for node in status()["nodes"] for pid in node["pids"]]
        async with graphtide.connect_async(DIR) as a:
            with paused(everyone), ThreadPoolExecutor() as pool:
                usual = pool.submit(timed, raises, graphtide.Unavailable, c.read, [50])
                took = [await asynchronous(a, name) for name in calls]
                for name, words in calls.items():
                    took.append(timed(raises, graphtide.Error, getattr(c, name), *words, timeout=1))
                for target in (DIR, gateway_url(), status_urls):
                    more = {"token": token, "timeout": 1}
                    took.append(timed(raises, graphtide.Error, graphtide.connect, target, **more))
                assert timed(raises, graphtide.Error, c.read, [50], timeout=3) > 1.3
                return took, usual.result()

    status_urls, token = status()["urls"], (DIR / "tokens/write").read_text()
    took, usual = asyncio.run(all_of_them())
    print(f"    {min(took):.2f} to {max(took):.2f} s, and {usual:.2f} s by default")
    soon(lambda: not status()["amiss"])
    assert max(took) < 1.3 and 29.5 < usual < 30.5


@trial
def ready_waits_for_its_node(c: Client) -> None:
    """A worker that has restarted answers `status`, and cannot catch up without its peer."""

    def is_ready(*words: str) -> bool:
        return not subprocess.run(as_admin(DIR, "ready", *words), capture_output=True).returncode

    assert is_ready("--name", "worker-0") and not is_ready("--name", "nobody")
    worker, other = (n for n in status()["nodes"] if "worker" in n["roles"])
    with paused(other["pids"]):
        send_signal(worker["pids"][1:], signal.SIGKILL)
        soon(lambda: any(w["node"] == worker["name"] for w in workers(status())))
        assert not is_ready("--name", worker["name"])
    soon(lambda: is_ready("--name", worker["name"]))
    assert not c.read(np.arange(100), timeout=2).stale.any()


@trial
def history_and_shape_change_no_bit(c: Client) -> None:
    """After 300,000 batches, each bit is as in clusters that begin from the backup."""
    ids = 10**6 + np.arange(300)

    async def churn(a: AsyncClient) -> None:
        for _ in range(1000):
            op = rng.choice(4, 6, p=[0.45, 0.35, 0.19, 0.01])
            rows = rng.normal(size=(6, 16)) * 10.0 ** rng.integers(-20, 4)
            src, dst = ids[rng.zipf(1.3, (2, 6)) % 300]
            await a.write(graphtide.Updates(op, src, dst, 0 * op, rows), timeout=120)

    async def many() -> None:
        async with graphtide.connect_async(DIR) as a:
            await asyncio.gather(*(churn(a) for _ in range(300)))

    asyncio.run(many())
    right = c.read(ids, at_least=c.add_edges([], [])).embeddings
    ok("backup", saved := TOP / "history")
    with another("shapes", "--graph", saved, "--model", saved / "model.safetensors") as (at, other):
        assert (other.read(ids).embeddings == right).all()
        for count, cores, replicas in ((1, 4, 1), (5, 1, 1), (2, 3, 2)):
            ok("resize", "--workers", count, "--cores", cores, "--replicas", replicas, dir=at)
            assert all((other.read(ids).embeddings == right).all() for _ in range(20))
        planted = other.read(ids, at_least=other.add_edges(ids[:1], ids[1:2])).embeddings
        assert (planted != right).any()


@trial
def sessions_are_bounded(c: Client) -> None:
    """Each name that begins with `~` is a session. The first is expired early."""
    empty = graphtide.Updates([], [], [], [], np.zeros((0, 16)))

    def session(client: Client, update: graphtide.Updates) -> dict[str, Any]:
        error = raises(graphtide.OutcomeUnknown, client.write, update, timeout=0.5)
        return {"writer": error.writer, "sequence": error.sequence}

    async def many(stem: str) -> None:
        async with graphtide.connect_async(DIR) as a:
            for first in range(0, 101_000, 1000):
                names = (f"{stem}-{n:016x}" for n in range(first, first + 1000))
                await asyncio.gather(*(a.write(empty, writer=name, sequence=0) for name in names))

    with graphtide.connect(DIR) as old, graphtide.connect(DIR) as newer:
        old.add_edges([51], [0])
        with paused(pids("log")):
            pair = session(old, edge(51, 1))
        position = old.write(edge(51, 1), **pair)
        assert old.write(edge(51, 1), **pair) == position
        time.sleep(3)
        newer.add_edges([], [])
        with paused(pids("log")):
            stem = session(newer, empty)["writer"].partition("-")[0]
        with contextlib.suppress(graphtide.InvalidInput):  # the last begin after the early expiry
            asyncio.run(many(stem))
        time.sleep(3)
        print("    sessions:", sessions := metric("writer_sessions"))
        assert 80_000 < sessions <= 100_000
        raises(graphtide.InvalidInput, old.write, edge(51, 1), **pair)
        old.add_edges([51], [2])
    assert copies(51) == [0, 1, 2]


@trial
def replicas_that_differ_are_found(c: Client) -> None:
    """A lone vertex's features rot in one replica. The first `verify` is the control."""
    with another("two", "--replicas", 2) as (at, other):
        row = (rng.integers(1, 256, (1, 16)) / 64).astype(np.float32)
        other.read([52], at_least=other.set_features([52], row))
        ok("verify", dir=at)
        victim = workers(status(at))[0]
        rot(victim["pid"], row.tobytes(), (row + 1).tobytes())
        done, said = cli("verify", dir=at), cli("status", dir=at).stdout
        print("   ", done.stdout, done.stderr)
        assert "replicas differ" in done.stdout + done.stderr
        assert done.returncode == 1 and victim["node"] in said and "healthy" not in said


@trial
def failed_resize_is_undone(c: Client) -> None:
    """One gives up, and one meets `down`. Then it is run again."""
    with another("resized") as (at, other):
        ids = np.arange(50)
        right = other.read(ids, at_least=other.add_edges(ids, ids // 2)).embeddings

        def serves_on(count: int) -> None:
            now = status(at)
            assert not now["warnings"] and len(workers(now)) == count, now["warnings"]
            assert (other.read(ids).embeddings == right).all()

        assert cli("resize", "--workers", 2, "--timeout", 1, dir=at).returncode
        serves_on(1)
        with ThreadPoolExecutor() as pool:
            resize = pool.submit(cli, "resize", "--workers", 2, dir=at)
            soon(lambda: any("joining" in each for each in status(at)["warnings"]))
            ok("down", dir=at)
            assert resize.result(15).returncode
        ok("up", dir=at)
        serves_on(len(workers(status(at))))
        ok("resize", "--workers", 2, dir=at)
        serves_on(2)


@trial
def lost_loader_loads_nothing(c: Client) -> None:
    """One has a bad row, and then one is silent. The third try is of another graph."""
    at = TOP / "loaded"

    def loader(part: int, dst: int) -> subprocess.Popen[bytes]:
        (graph := TOP / f"part-{part}-{dst}" / "edges").mkdir(parents=True)
        pq.write_table(pa.table({"src": [53], "dst": [dst]}), graph / "0.parquet")
        words = "load", "--part", part, "--graph", graph.parent, "--config", at / "loaders.toml"
        return subprocess.Popen([*GRAPHTIDE, *map(str, words)], stdout=subprocess.DEVNULL)

    def begin(pool: ThreadPoolExecutor) -> Future[subprocess.CompletedProcess[str]]:
        (at / "loaders.toml").unlink(missing_ok=True)
        up = pool.submit(cli, "up", "--cores", 1, "--loaders", 2, dir=at)
        soon((at / "loaders.toml").exists)
        return up

    try:
        with ThreadPoolExecutor() as pool:
            up, loaders = begin(pool), [loader(0, 1)]
            time.sleep(8)  # or it could come after the failure, and wait for the next `up`
            loaders.append(loader(1, -1))
            assert up.result().returncode and all(each.wait(100) for each in loaders)
            up, silent = begin(pool), loader(1, 3)
            time.sleep(8)  # one that has never been heard is only late
            with paused([silent.pid]):
                sound, took = loader(0, 2), timed(up.result)
                silent.kill()
            print(f"    after {took:.0f} s: {up.result().stderr}")
            assert 85 < took < 110 and up.result().returncode and sound.wait(100)
            up, *loaders = begin(pool), loader(0, 4), loader(1, 5)
            assert not up.result().returncode and not any(each.wait(30) for each in loaders)
        assert copies(53, at) == [4, 5]
    finally:
        cli("down", dir=at)


@trial
def full_worker_goes_on(c: Client) -> None:
    """It is filled by ever smaller batches. Its peak of memory is read from the kernel."""
    limit, saved, size = 700 << 20, 0, 50_000
    with another("full", "--memory-limit", "700MiB", "--snapshot-interval", 2) as (at, other):

        def peak() -> float:
            text = Path(f"/proc/{workers(status(at))[0]['pid']}/status").read_text()
            return int(text.partition("VmHWM:")[2].split()[0]) * 1024 / limit

        while size >= 50:
            try:
                ids = 1 + saved + np.arange(size)
                other.add_edges(ids, np.where(ids % 2, 0, ids // 2))
                saved += size
            except graphtide.Overloaded as error:
                size, reason = size // 2, error
        print(f"    {saved:,} edges: {reason}")
        assert "memory" in str(reason)
        with ThreadPoolExecutor() as pool:
            dump = pool.submit(ok, "dump", TOP / "full.parquet", dir=at)
            other.read([0, 1], at_least=other.remove_edges([1], [0]))
            other.read([0, 1], at_least=other.remove_vertices([0]))
            dump.result()
        peaks, right = [peak()], other.read(np.arange(1000)).embeddings
        os.kill(workers(status(at))[0]["pid"], signal.SIGKILL)
        assert (other.read(np.arange(1000), timeout=90).embeddings == right).all()
        peaks.append(peak())
        ok("resize", "--workers", 2, dir=at)
        print("    peaks, as shares of the limit:", peaks)
        assert 0.3 < max(peaks) < 1


def stops(words: str, mapping: str, folder: Path = DIR) -> None:
    done = cli(*follow(mapping), dir=folder)
    print("   ", (said := done.stderr.splitlines()[-1])[:200])
    assert done.returncode == 1 and said.startswith("error:") and words in said, done.stderr


@contextlib.contextmanager
def following(mapping: str) -> Iterator[None]:
    with start(*follow(mapping)) as connector:
        try:
            yield
            assert connector.poll() is None
        finally:
            connector.kill()
    time.sleep(1)


def is_seen_in_part(c: Client, db: Any, ends: list[int], rows: int) -> bool:
    """Whether a transaction's first row is ever there without its last, at one position."""
    blank, is_new, is_parted = c.read(ends).embeddings, np.zeros(2, bool), False
    first, last = (f"INSERT INTO follows (src, dst) VALUES ({end}, 56)" for end in ends)
    many = f"INSERT INTO follows (src, dst) SELECT 57, generate_series(1, {rows}) % 9000 + 10^7"
    db.execute(f"BEGIN; {first}; {many}; {last}; COMMIT")
    while not is_new.all():
        found = c.read(ends)
        is_new = (found.embeddings != blank).any(axis=1)
        is_parted |= is_new.sum() == 1 and len(set(found.positions)) == 1
    return is_parted


@trial
def postgres_stops_rather_than_err(c: Client) -> None:
    """First a transaction of 7.2 MB, while a reader looks for half of it."""
    mapping = sources.POSTGRES
    TOP.chmod(0o711)
    with (
        sources.own_database(TOP / "postgres"),
        psycopg.connect(sources.URL, autocommit=True) as db,
    ):
        db.execute(sources.TABLES.partition("INSERT")[0])
        stops("", mapping.replace('dst = "dst"', 'dst = "dst"\nattributes = ["id"]'))
        assert not db.execute("SELECT * FROM pg_replication_slots").fetchall()
        db.execute("INSERT INTO follows (src, dst) VALUES (54, 1)")
        with following(mapping):
            soon(lambda: copies(54) == [1])
            c.set_features([56], np.ones((1, 16)))
            assert not is_seen_in_part(c, db, [54, 55], 400_000)
            assert is_seen_in_part(c, db, [59, 60], 900_000), "a planted error was missed"
        ok("backup", saved := TOP / "followed")
        db.execute("INSERT INTO follows (src, dst) VALUES (61, 1)")
        with following(mapping):  # so the slot no longer has what the backup lacks
            soon(lambda: copies(61) == [1])
            time.sleep(2)
        with another("stranger") as (at, _):
            stops("was not made for this cluster", mapping, at)
        model = saved / "model.safetensors"
        with another("restored", "--graph", saved, "--model", model) as (at, _):
            stops("no longer has the changes after", mapping, at)
        db.execute("ALTER TABLE follows RENAME TO former")
        db.execute("CREATE TABLE follows (LIKE former INCLUDING ALL)")
        db.execute("ALTER TABLE follows REPLICA IDENTITY FULL")
        stops("", mapping)
        db.execute("DROP TABLE follows; ALTER TABLE former RENAME TO follows")
        db.execute("SELECT pg_drop_replication_slot('check_slot')")
        db.execute("INSERT INTO follows (src, dst) VALUES (54, 2)")
        stops("no longer has the changes after", mapping)
    assert copies(54) == [1, 56]


@trial
def kafka_stops_rather_than_err(c: Client) -> None:
    """Debezium's inserts, updates and deletes are followed. Then the topic is made again."""
    settings = sources.BROKER
    mapping = sources.KAFKA.format(number=0).replace("[[updates]]", "[[edges]]")
    mapping += 'format = "debezium"\nkey = ["id"]\nsrc = "src"\ndst = "dst"\n' + section()

    def publish(*changes: tuple[Any, ...]) -> None:
        admin.create_topics([NewTopic("updates", 1)])["updates"].result()
        producer = Producer(settings)
        for lsn, (op, key, *ends) in enumerate(changes):
            before, after = (dst and {"id": key, "src": 58, "dst": dst} for dst in ends)
            source = {"connector": "postgresql", "db": "d", "table": "t", "lsn": lsn + 1}
            change = {"op": op, "before": before, "after": after, "source": source}
            producer.produce("updates", json.dumps(change), json.dumps({"id": key}))
        producer.flush()

    with sources.own_broker(TOP):
        admin = AdminClient(settings)
        publish(*(("c", n, None, n) for n in (1, 2, 3)), ("u", 2, 2, 4), ("d", 1, 1, None))
        with following(mapping):
            soon(lambda: copies(58) == [3, 4])
        with another("new") as (at, _):
            stops("but not into this cluster", mapping, at)
        admin.delete_topics(["updates"])["updates"].result()
        publish(*(("c", n, None, n) for n in range(10, 20)))
        stops("is not what the cluster has followed", mapping)
    assert copies(58) == [3, 4]


@trial
def lost_relay_costs_little(c: Client) -> None:
    """The longest read in the second after each fault. It prints, and judges only the last."""
    with another("relayed", "--relays", 2) as (at, other):

        def longest() -> int:
            until, took = time.monotonic() + 1, []
            while time.monotonic() < until:
                took.append(timed(other.read, np.arange(64), timeout=5))
            return round(1000 * max(took))

        def relays() -> tuple[list[int], int]:
            time.sleep(4)
            soon(lambda: not status(at)["amiss"] and not status(at)["warnings"])
            nodes = [node for node in status(at)["nodes"] if node["relays"]]
            before = [node["relays"][0]["counters"]["reads"] for node in nodes]
            control = longest()
            nodes = [node for node in status(at)["nodes"] if node["relays"]]
            used = [
                n["relays"][0]["counters"]["reads"] - b for n, b in zip(nodes, before, strict=True)
            ]
            assert max(used), "no relay is used"
            return nodes[np.argmax(used)]["pids"], control

        for _ in range(4):
            victim, control = relays()
            with paused(victim):
                while_paused = longest()
            victim, _ = relays()
            send_signal(victim[1:], signal.SIGKILL)
            print(f"    control {control} ms, paused {while_paused} ms, killed {longest()} ms")
        relays()
        with paused(pids("relay", at)):
            print(f"    with none: {longest()} ms")


if __name__ == "__main__":
    sandbox.enter()
    site.main()
