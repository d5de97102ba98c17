"""The client processes. They use only the public client, and run until the file `stop` exists."""

import asyncio
import contextlib
import itertools
import os
import random
import time
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pyarrow.parquet as pq

import graphtide
from checks.independent.faults import Cluster, Failed
from checks.independent.record import (
    SET_FEATURES,
    Answer,
    Batch,
    Fork,
    Read,
    Record,
    Recorder,
    Sent,
)
from checks.independent.workload import (
    BALLAST,
    DENSE,
    FOLLOWERS,
    IDS,
    VERTICES,
    Workload,
    indices,
    read_checked,
)

ADMINS = ("follows", "search")  # these go to the log's servers, and all others to its proxies
READERS = ("tokens", "tireless", "ranker", "watcher", "crowd")


class Caller:
    """One client, whose every call is recorded."""

    def __init__(self, folder: Path, name: str, client=None) -> None:
        self.folder, self.name, self.recorder = folder, name, Recorder(folder, name)
        self.client = client or connect(folder, name)
        self.workload = Workload(self.client.feature_width)

    def turns(self, pause: float) -> Iterator[int]:
        for turn in itertools.count():
            if (self.folder / "stop").exists():
                return
            yield turn
            time.sleep(random.uniform(0, 2 * pause))

    def write(self, number: int, batch: Batch, *, named: bool) -> int | None:
        self.recorder.add(Sent((self.name, number), batch, time.monotonic()))
        return self.send(number, batch, named=named)

    def send(self, number: int, batch: Batch, *, named: bool) -> int | None:
        """Repeat a batch until its outcome is known. Some timeouts are far too short."""
        key, pair = (self.name, number), {"writer": self.name, "sequence": number} if named else {}
        while True:
            timeout = random.choice([0.002, 0.02, 0.5, 5, 5, 5])
            try:
                position = self.client.write(_updates(batch), timeout=timeout, **pair)
            except graphtide.OutcomeUnknown as error:
                self.recorder.add(Answer(key, "OutcomeUnknown", None, time.monotonic()))
                pair = {"writer": error.writer, "sequence": error.sequence}
            except (graphtide.Overloaded, graphtide.InvalidInput) as error:
                outcome = (
                    "Overloaded" if isinstance(error, graphtide.Overloaded) else "InvalidInput"
                )
                self.recorder.add(Answer(key, outcome, None, time.monotonic(), str(error)))
                return None
            else:
                self.recorder.add(Answer(key, "saved", position, time.monotonic()))
                return position

    def read(self, vertices: np.ndarray, at_least: int | None = None, timeout: float = 1) -> bool:
        began = time.monotonic()
        try:
            result = self.client.read(IDS[vertices], at_least=at_least, timeout=timeout)
        except graphtide.Unavailable as error:
            self.recorder.note("unavailable", f"{self.name}: {error}")
            return False
        self.recorder.add(_read(self.name, began, at_least, vertices, result))
        return True


def token(folder: Path, name: str) -> str:
    """The weakest that this client needs."""
    role = "admin" if name in ADMINS else "read" if name.startswith(READERS) else "write"
    return (folder / "cluster" / "tokens" / role).read_text().strip()


def connect(folder: Path, name: str, seen: str | None = None):
    return graphtide.connect(folder / "cluster", token=token(folder, name), seen=seen, timeout=300)


def connect_async(folder: Path, name: str):
    return graphtide.connect_async(folder / "cluster", token=token(folder, name), timeout=300)


def named_writer(folder: Path, name: str) -> None:
    """Repeats old batches. After a crash, it begins with the last ones of its earlier life."""
    caller, past = Caller(folder, name), Record.load(folder, name)
    refused = {answer.key for answer in past.answers if answer.outcome == "Overloaded"}
    repeatable = [(key[1], batch) for key, batch, _ in past.sent if key not in refused]
    # The last may have been in flight. If it is refused now, it is never sent again.
    if repeatable and caller.send(*repeatable[-1], named=True) is None:
        repeatable.pop()
    for number, batch in repeatable[-5:]:
        caller.send(number, batch, named=True)
    number = past.sent[-1].key[1] if past.sent else 0
    for turn, batch in zip(caller.turns(0.03), caller.workload.churn(), strict=False):
        number += random.choice([1, 1, 1, 3])
        if caller.write(number, batch, named=True) is not None:
            repeatable.append((number, batch))
        if repeatable and turn % 8 == 0:
            caller.send(*random.choice(repeatable[-2000:]), named=True)


def automatic_writer(folder: Path, name: str) -> None:
    """Reads its own writes, and sometimes sends a batch with one feature beyond the limit."""
    caller = Caller(folder, name)
    for turn, batch in zip(caller.turns(0.02), caller.workload.churn(), strict=False):
        if turn % 50 == 49:
            batch.features[-1, -1] = random.choice([np.nan, np.inf, 10_001])
        position = caller.write(turn, batch, named=False)
        if position is not None and turn % 4 == 0:
            caller.read(np.append(batch.src, batch.dst[-1]), position, timeout=0.5)


def event_writer(folder: Path, name: str) -> None:
    caller = Caller(folder, name)
    for turn, batch in zip(caller.turns(0.4), caller.workload.events(), strict=False):
        caller.write(turn, batch, named=True)


def flooding_writer(folder: Path, name: str) -> None:
    caller, until = Caller(folder, name), time.monotonic() + 6
    for turn, batch in zip(range(60), caller.workload.flood(), strict=False):
        if time.monotonic() < until:
            caller.write(turn, batch, named=False)


def storm_writer(folder: Path, name: str) -> None:
    """While the file `storm` exists, large windows run back to back."""
    caller = Caller(folder, name)
    batches = caller.workload.storm()
    for turn in caller.turns(0.1):
        if (folder / "storm").exists():
            row = np.random.default_rng().normal(size=(1, caller.workload.width))
            with contextlib.suppress(graphtide.Overloaded, graphtide.OutcomeUnknown):
                caller.client.set_features(FOLLOWERS[:1], row, timeout=1)
            caller.write(turn, next(batches), named=True)


def swarming_writer(folder: Path, name: str, clients=1, tasks=300, pause_s=1.5) -> None:
    """While a file of its name exists, each client has many small writes in flight."""
    recorder, workload, numbers = Recorder(folder, name), Workload(0), itertools.count()

    async def write(client) -> None:
        key, batch, pair = (name, next(numbers)), workload.trifle(), {}
        recorder.add(Sent(key, batch, time.monotonic()))
        while True:
            timeout = random.choice([0.02, 0.5, 5])
            try:
                position = await client.write(_updates(batch), timeout=timeout, **pair)
            except graphtide.OutcomeUnknown as error:
                recorder.add(Answer(key, "OutcomeUnknown", None, time.monotonic()))
                pair = {"writer": error.writer, "sequence": error.sequence}
            except graphtide.Overloaded as error:
                return recorder.add(Answer(key, "Overloaded", None, time.monotonic(), str(error)))
            else:
                return recorder.add(Answer(key, "saved", position, time.monotonic()))

    async def keep_writing(client) -> None:
        while not (folder / "stop").exists():
            if (folder / name).exists():
                await write(client)
            await asyncio.sleep(random.uniform(0, pause_s))

    async def swarm() -> None:
        async with connect_async(folder, name) as client:
            workload.width = client.feature_width
            await asyncio.gather(*(keep_writing(client) for _ in range(tasks)))

    async def main() -> None:
        await asyncio.gather(*(swarm() for _ in range(clients)))

    asyncio.run(main())


def thronging_writer(folder: Path, name: str) -> None:
    """Many clients, whose writes pile up while the log is away."""
    swarming_writer(folder, name, clients=80, tasks=15, pause_s=6)


def ballast_writer(folder: Path, name: str) -> None:
    """Adds and removes vertices that no others touch, so that indexes grow and are reused."""
    caller = Caller(folder, name)
    for turn in caller.turns(0.3):
        added, removed = (BALLAST + 1500 * at + np.arange(1500) for at in (turn, turn // 2))
        with contextlib.suppress(graphtide.Overloaded, graphtide.OutcomeUnknown):
            caller.client.add_edges(added[::2], added[1::2], timeout=5)
            caller.client.remove_vertices(removed[turn % 2 :: 2], timeout=5)


def dumper(folder: Path, name: str) -> None:
    """Each dump goes into the record as a read."""
    cluster, path = Cluster(folder, name), folder / "dump.parquet"
    while not (folder / "stop").exists():
        time.sleep(random.uniform(5, 15))
        path.unlink(missing_ok=True)
        began = time.monotonic()
        try:
            cluster.command("dump", path, "--timeout", 20)
        except Failed as error:
            cluster.recorder.note("no dump", str(error))
            continue
        table, about = read_checked(path, "id"), pq.read_metadata(path).metadata
        result = SimpleNamespace(
            embeddings=np.stack(table["embedding"].to_numpy()),
            positions=np.full(len(table), int(about[b"graphtide.position"])),
            stale=np.zeros(len(table), bool),
            model=about[b"graphtide.model"].decode(),
        )
        cluster.recorder.add(_read(name, began, None, indices(table["id"].to_numpy()), result))


def forking_client(folder: Path, name: str) -> None:
    """Parent and child write and read at once, through the client that the parent opened."""
    parent = Caller(folder, name)
    for turn in parent.turns(0.1):
        fork = Fork(name, f"{name}-child-{turn}", time.monotonic())
        parent.recorder.add(fork)
        if (pid := os.fork()) == 0:
            guarded(_child, folder, fork.child, parent.client)
            os._exit(0)
        _write_and_read(parent, range(20 * turn, 20 * turn + 20))
        if status := os.waitpid(pid, 0)[1]:
            parent.recorder.note("problem", f"{fork.child} ended with status {status}")


def token_reader(folder: Path, name: str) -> None:
    """Hands what it has seen to a new client again and again, and sometimes reads every vertex."""
    caller = Caller(folder, name)
    for turn in caller.turns(0.03):
        caller.read(np.arange(VERTICES) if turn % 100 == 99 else caller.workload.to_read(40))
        if turn % 25 == 0:
            old, caller.client = caller.client, connect(folder, name, caller.client.seen())
            old.close()


def tireless_reader(folder: Path, name: str) -> None:
    """Reads the same vertices without rest, to catch a row while it is being changed.

    It records only the rows whose position or bits differ from those of its last read.
    """
    caller, last = Caller(folder, name), None
    vertices = caller.workload.to_read(1500)
    for _ in caller.turns(0.001):
        began = time.monotonic()
        try:
            read = _read(name, began, None, vertices, caller.client.read(IDS[vertices], timeout=1))
        except graphtide.Unavailable as error:
            caller.recorder.note("unavailable", f"{name}: {error}")
            continue
        is_new = np.ones(len(vertices), bool)
        if last and last.model == read.model:
            is_new = (read.embeddings != last.embeddings).any(1) | (
                read.positions != last.positions
            )
        if is_new.any():
            columns = ("vertices", "embeddings", "positions", "stale")
            caller.recorder.add(read._replace(**{c: getattr(read, c)[is_new] for c in columns}))
        last = read


def concurrent_reader(folder: Path, name: str) -> None:
    """Keeps several reads in flight, and overwrites each array of ids before awaiting its read."""
    recorder, workload = Recorder(folder, name), Workload(0)

    async def keep_reading(client, count: int, timeout: float) -> None:
        while not (folder / "stop").exists():
            vertices, began = workload.to_read(count), time.monotonic()
            ids = IDS[vertices]
            call = client.read(ids, timeout=timeout)
            ids[:] = 0
            try:
                recorder.add(_read(name, began, None, vertices, await call))
            except graphtide.Unavailable as error:
                recorder.note("unavailable", f"{name}: {error}")
            await asyncio.sleep(random.uniform(0, 0.1))

    async def main() -> None:
        async with connect_async(folder, name) as client:
            styles = [(1, 0.2), (1, 0.2), (2, 10), (16, 1), (64, 0.3), (200, 10)]
            await asyncio.gather(*(keep_reading(client, *style) for style in styles))

    asyncio.run(main())


def crowding_reader(folder: Path, name: str) -> None:
    """While the file `crowd` exists, asks for far more than the workers can answer.

    Most ids are ballast, among which a few are checked. Each read has an `at_least` of its own,
    so that the client cannot merge them.
    """
    recorder, workload, generator = Recorder(folder, name), Workload(0), np.random.default_rng()

    async def keep_reading(client, at_least: int, timeout: float) -> None:
        while (folder / "crowd").exists() and not (folder / "stop").exists():
            vertices, ids = workload.to_read(16), generator.permutation(DENSE)
            places = generator.choice(len(ids), len(vertices), replace=False)
            ids[places] = IDS[vertices]
            began = time.monotonic()
            try:
                result = await client.read(ids, at_least=at_least, timeout=timeout)
            except graphtide.Unavailable as error:
                recorder.note("unavailable", f"{name}: {error}")
                await asyncio.sleep(random.uniform(0.1, 0.5))
                continue
            columns = (result.embeddings[places], result.positions[places], result.stale[places])
            ended = time.monotonic()
            recorder.add(Read(name, began, ended, at_least, vertices, *columns, result.model))

    async def main() -> None:
        async with connect_async(folder, name) as client:
            while not (folder / "stop").exists():
                timeouts = enumerate(random.choices([0.1, 0.5, 2, 5], k=150))
                await asyncio.gather(*(keep_reading(client, *style) for style in timeouts))
                await asyncio.sleep(0.2)

    asyncio.run(main())


def guarded(role: Callable[..., None], folder: Path, name: str, *arguments) -> None:
    """An error that the contract does not allow for goes into the record, and fails the check."""
    try:
        role(folder, name, *arguments)
    except Exception:  # noqa: BLE001
        Recorder(folder, name).note("problem", f"{name}: {traceback.format_exc()}")


def _child(folder: Path, name: str, client) -> None:
    _write_and_read(Caller(folder, name, client), range(20))
    client.close()


def _write_and_read(caller: Caller, numbers: range) -> None:
    for number, batch in zip(numbers, caller.workload.churn(), strict=False):
        caller.read(caller.workload.to_read(40), timeout=0.2)
        caller.write(number, batch, named=False)
        time.sleep(0.05)


def _updates(batch: Batch) -> graphtide.Updates:
    rows = np.zeros((len(batch.op), batch.features.shape[1]), np.float32)
    rows[batch.op == SET_FEATURES] = batch.features
    return graphtide.Updates(batch.op, IDS[batch.src], IDS[batch.dst], batch.kind, rows)


def _read(name: str, began: float, at_least: int | None, vertices: np.ndarray, result) -> Read:
    columns = (result.embeddings, result.positions, result.stale)
    return Read(name, began, time.monotonic(), at_least or 0, vertices, *columns, result.model)
