"""How fast the feed sweeps, and how fast each sink writes against its store's own bulk limit.

python -m graphtide_lab.micro.feed sweep [OPTION ...]    # those of `graphtide-lab bench steady`
python -m graphtide_lab.micro.feed sinks [STORE ...]     # from the repository's root

`sweep` runs that benchmark, which prints its own verdict, with one consumer beside it. Sweeps count
if they end while updates flow. Meanwhile an unconnected vertex gets new features again and again,
and each write is timed from its acknowledgement to its row. Pin this command to the cores that
the servers do not have, or let it share the load's.
"""

import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np
from confluent_kafka import Producer
from msgspec.structs import replace

import graphtide
from graphtide import FeedChange
from graphtide.connectors.publish.pgvector_table import copied_rows
from graphtide.connectors.publish.publisher import sink_at
from graphtide.connectors.publish.sinks import SinkMarker, SinkRows
from tests.feed.stores import open_store

PROBE_ID, PROBE_EVERY_S = 2**63 - 2, 0.3
FLOWING_PER_S = 10  # positions, which the probes alone do not reach
ROWS, WIDTH = 200_000, 128


def sweep(options: list[str]) -> None:
    with tempfile.TemporaryDirectory() as root:
        folder = Path(root) / "bench"
        command = [sys.executable, "-m", "graphtide_lab", "bench", "steady", "--keep", str(folder)]
        with subprocess.Popen([*command, *options]) as bench:
            report = _follow_while_loaded(folder / "cluster", bench)
        print(report)
        sys.exit(bench.returncode)


def _follow_while_loaded(folder: Path, bench: subprocess.Popen[bytes]) -> str:
    while bench.poll() is None:
        with suppress(graphtide.Error), graphtide.connect(folder, timeout=5) as client:
            if client.read([PROBE_ID], timeout=5).positions[0] > FLOWING_PER_S:
                return _follow(client)
        time.sleep(0.5)
    return "the benchmark ended before any update flowed"


def _follow(client: graphtide.Client) -> str:
    acknowledged: list[tuple[int, float]] = []
    has_ended = threading.Event()

    def probe() -> None:
        random = np.random.default_rng()
        while not has_ended.wait(PROBE_EVERY_S):
            with suppress(graphtide.Error):
                features = random.uniform(-4, 4, (1, client.feature_width))
                position = client.set_features([PROBE_ID], features, timeout=5)
                acknowledged.append((position, time.monotonic()))

    (probing := threading.Thread(target=probe)).start()
    live, sent, arrivals = set[int](), 0, []
    ends = [(time.monotonic(), 0, 0, time.process_time())]  # of sweeps
    with suppress(graphtide.Unavailable):
        for change in client.changes(timeout=5):
            now_s, sent = time.monotonic(), sent + len(change.ids)
            if len(ends) == 1:
                live.update(change.ids.tolist())
            arrivals += [(at, now_s) for at in change.positions[change.ids == PROBE_ID].tolist()]
            if change.through > ends[-1][1]:
                if change.through - ends[-1][1] < FLOWING_PER_S * (now_s - ends[-1][0]):
                    break
                ends.append((now_s, change.through, sent, time.process_time()))
    has_ended.set()
    probing.join()
    # A sweep's `through` shows that updates flowed during the one before.
    times_s, _, counts, cpu_s = np.array(ends[:-1]).reshape(-1, 4).T
    if len(times_s) < 3:
        return "too few sweeps ended while updates flowed: give more --seconds"
    rates, swept = len(live) / np.diff(times_s), len(live) * (len(times_s) - 2)
    waits_s = [
        min(seen) - at_s
        for position, at_s in acknowledged
        if at_s < times_s[-1] and (seen := [when for at, when in arrivals if at >= position])
    ]
    return (
        f"{len(rates)} sweeps of {len(live):,} vertices. The first: {rates[0]:,.0f} a second. "
        f"Of the others, the slowest: {rates[1:].min():,.0f}; rows sent: "
        f"{(counts[-1] - counts[1]) / swept:.1%}; the consumer's CPU: "
        f"{1e6 * (cpu_s[-1] - cpu_s[1]) / swept:.2f} us a vertex.\n"
        f"{len(waits_s)} named vertices came after a median of {np.median(waits_s):.2f} s, "
        f"and at most {max(waits_s):.2f} s.\n"
        f"Swept: {swept / (times_s[-1] - times_s[1]):.0f} vertices/s"
    )


def sinks(kinds: list[str]) -> None:
    rows = np.random.default_rng(0).normal(size=(ROWS, WIDTH)).astype(np.float32)
    ids = np.random.default_rng(1).integers(2**62, size=ROWS)
    change = FeedChange(ids, rows, np.full(ROWS, 12345678), "0123456789ab", ids[:0], 0, 0.0)
    for kind in kinds or ["valkey", "postgres", "kafka"]:
        with tempfile.TemporaryDirectory() as folder, open_store(kind, Path(folder)) as store:
            limit_s = _LIMITS[kind](store, change)
            new_s, again_s = _time_sink(store.url("timed"), change)
        rates = (f"{ROWS / each:,.0f}" for each in (new_s, again_s, limit_s))
        print(kind + ": {} new rows a second, {} changed ones; its bulk limit is {}".format(*rates))


def _time_sink(url: str, change: FeedChange) -> list[float]:
    sink, found = sink_at(url, SinkRows("vertex", False, WIDTH)), []
    step, marker = sink.most_bytes // (4 * WIDTH), SinkMarker("lab", "vertex", 1)
    with sink.connected():
        sink.claim(sink.marker(), marker)
        for rows in (change.embeddings, -change.embeddings):
            began_s = time.monotonic()
            for some in (slice(first, first + step) for first in range(0, ROWS, step)):
                part = FeedChange(change.ids[some], rows[some], change.positions[some], *change[3:])
                old, marker = marker, replace(marker, writes=marker.writes + 1)
                assert sink.write(old, marker, part)
            found.append(time.monotonic() - began_s)
    return found


def _piped(store: Any, change: FeedChange) -> float:
    """The same hashes, as commands that are packed beforehand, with no replies and no set."""
    connection = store.client.connection_pool.get_connection()
    commands = [
        ("HSET", f"limit:{id}", "embedding", row.tobytes(), "position", 12345678, "model", "m" * 12)
        for id, row in zip(change.ids.tolist(), change.embeddings, strict=True)
    ]
    replies = ("CLIENT", "REPLY", "OFF"), ("CLIENT", "REPLY", "ON")
    packed = b"".join(connection.pack_commands([replies[0], *commands, replies[1]]))
    began_s = time.monotonic()
    connection.send_packed_command([packed])
    connection.read_response()
    return time.monotonic() - began_s


def _copied(store: Any, change: FeedChange) -> float:
    """One binary COPY, packed beforehand, straight into a table with the same key."""
    columns = f"id bigint PRIMARY KEY, position bigint, embedding vector({WIDTH})"
    store.server.run(f"CREATE EXTENSION vector; CREATE TABLE copied ({columns})")
    packed = copied_rows(change)
    with store.server.connect() as database:
        began_s = time.monotonic()
        with database.cursor().copy("COPY copied FROM STDIN (FORMAT binary)") as copy:
            copy.write(packed)
        return time.monotonic() - began_s


def _produced(store: Any, change: FeedChange) -> float:
    """The same keys and values, with no headers."""
    topic, room = store.broker.new_topic(), {"queue.buffering.max.messages": ROWS}
    producer = Producer({"bootstrap.servers": store.broker.address, **room})
    records = list(zip(map(bytes, change.embeddings), map(str, change.ids.tolist()), strict=True))
    began_s = time.monotonic()
    for value, key in records:
        producer.produce(topic, value, key)
    producer.flush()
    return time.monotonic() - began_s


_LIMITS: dict[str, Callable[[Any, FeedChange], float]]
_LIMITS = {"valkey": _piped, "postgres": _copied, "kafka": _produced}

if __name__ == "__main__":
    {"sweep": sweep, "sinks": sinks}[sys.argv[1]](sys.argv[2:])
