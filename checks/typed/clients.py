"""Record what clients send and get back: python -m checks.typed.clients FOLDER

The cluster is that of GRAPHTIDE_LOG and GRAPHTIDE_TOKEN, or else FOLDER/cluster. Break it by your
own means meanwhile, and then make the file FOLDER/stop.
"""

import asyncio
import contextlib
import itertools
import json
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

import graphtide
from checks.independent.clients import guarded, token
from checks.independent.record import ADD, REMOVE, Answer, Batch, Read, Recorder, Sent
from checks.independent.workload import edges, features, join, read_checked
from checks.typed import workload
from checks.typed.workload import BALLAST, IDS, INDEX, PALETTE, TYPES, Workload

_REFUSALS = (graphtide.Overloaded, graphtide.InvalidInput)
_SELF_CHECKS = ("failed_checks", "checksum_mismatches", "audit_findings", "disagreements")


def connect(folder: Path, name: str, seen: str | None = None):
    if "GRAPHTIDE_LOG" not in os.environ:
        own = token(folder, name)
        return graphtide.connect_async(folder / "cluster", token=own, seen=seen, timeout=300)
    urls = [f"nats://{host}:7400" for host in os.environ["GRAPHTIDE_LOG"].split(",")]
    return graphtide.connect_async(
        urls, token=os.environ["GRAPHTIDE_TOKEN"], seen=seen, timeout=300
    )


def command(folder: Path, *words) -> subprocess.CompletedProcess:
    target = [] if "GRAPHTIDE_LOG" in os.environ else ["--dir", folder / "cluster"]
    line = [sys.executable, "-m", "graphtide", *map(str, [*words, *target])]
    return subprocess.run(line, capture_output=True, text=True, check=False)


class Caller:
    """One client, whose every call is recorded."""

    def __init__(self, folder: Path, name: str, client) -> None:
        self.folder, self.name, self.client = folder, name, client
        self.recorder, self.workload = Recorder(folder, name), Workload()
        self.numbers = itertools.count(1)

    async def goes_on(self, pause: float) -> bool:
        await asyncio.sleep(random.uniform(0, 2 * pause))
        return not (self.folder / "stop").exists()

    async def write(self, number: int, batch: Batch, *, named: bool) -> int | None:
        self.recorder.add(Sent((self.name, number), batch, time.monotonic()))
        return await self.send(number, batch, named=named)

    async def send(self, number: int, batch: Batch, *, named: bool) -> int | None:
        """Repeat a batch until its outcome is known. Some timeouts are far too short."""
        key, pair = (self.name, number), {"writer": self.name, "sequence": number} if named else {}
        updates = workload.updates(batch)
        while True:
            timeout = random.choice([0.002, 0.02, 0.5, 5, 5, 5])
            try:
                position = await self.client.write(updates, timeout=timeout, **pair)
            except graphtide.OutcomeUnknown as error:
                self.recorder.add(Answer(key, "OutcomeUnknown", None, time.monotonic()))
                pair = {"writer": error.writer, "sequence": error.sequence}
            except _REFUSALS as error:
                outcome = next(kind for kind in _REFUSALS if isinstance(error, kind)).__name__
                self.recorder.add(Answer(key, outcome, None, time.monotonic(), str(error)))
                return None
            else:
                self.recorder.add(Answer(key, "saved", position, time.monotonic()))
                return position

    async def read(self, which: np.ndarray, at_least: int | None = None, timeout: float = 1):
        """One call for each type, all in flight at once. They are recorded as one read."""
        which = which[np.argsort(TYPES[which], kind="stable")]
        began, options = time.monotonic(), {"at_least": at_least, "timeout": timeout}
        calls = [
            self.client.read(IDS[which[TYPES[which] == name]], type=name, **options)
            for name in np.unique(TYPES[which]).tolist()
        ]
        results = await asyncio.gather(*calls, return_exceptions=True)
        for error in (result for result in results if isinstance(result, BaseException)):
            if not isinstance(error, graphtide.Unavailable):
                raise error
            return self.recorder.note("unavailable", f"{self.name}: {error}")
        parts = [(_padded(r.embeddings), r.positions, r.stale) for r in results]
        order = np.argsort(which, kind="stable")
        columns = [np.concatenate(column)[order] for column in zip(*parts, strict=True)]
        times = began, time.monotonic()
        self.recorder.add(Read(self.name, *times, at_least or 0, which[order], *columns, ""))
        return True

    def some(self, count: int) -> np.ndarray:
        hubs = np.random.default_rng().choice(workload.HUBS, count // 10)
        return np.append(hubs, np.random.default_rng().integers(workload.CHANGING, size=count))


async def named_writer(caller: Caller) -> None:
    """Repeats old batches, and is now and then replaced by a new client with the same name."""
    saved, batches, number = [], caller.workload.churn(), 0
    while await caller.goes_on(0.03):
        number, batch = number + random.choice([1, 1, 1, 3]), next(batches)
        if await caller.write(number, batch, named=True) is not None:
            saved.append((number, batch))
        if random.random() < 0.005:
            await caller.client.close()
            caller.client = await connect(caller.folder, caller.name)
        if saved and random.random() < 0.12:
            await caller.send(*random.choice(saved[-1000:]), named=True)


async def automatic_writer(caller: Caller) -> None:
    """Reads its own writes, and sometimes has a negative weight or a NaN among its attributes."""
    batches = caller.workload.churn()
    while await caller.goes_on(0.03):
        number, batch = next(caller.numbers), next(batches)
        if number % 40 == 0:
            invalid = [[5, 6, workload.FIRST_INVALID], [5, 2405, workload.FIRST_INVALID + 1]]
            batch = caller.workload.finish(batch, edges(ADD, np.array([random.choice(invalid)])))
        position = await caller.write(number, batch, named=False)
        if position is not None and number % 6 == 0:
            touched = np.union1d(batch.src, batch.dst)
            await caller.read(touched[touched < workload.CHANGING], position, timeout=0.5)


async def rushing_writer(caller: Caller) -> None:
    batches = caller.workload.rushes()
    while await caller.goes_on(0.8):
        await caller.write(next(caller.numbers), next(batches), named=True)


async def swarming_writer(caller: Caller) -> None:
    """Every few seconds, hundreds of small writes are in flight in one client."""
    while await caller.goes_on(4):
        batches = {next(caller.numbers): caller.workload.trifle() for _ in range(200)}
        await asyncio.gather(*(caller.write(*each, named=False) for each in batches.items()))


async def ballast_writer(caller: Caller) -> None:
    """Adds ratings among vertices that are not checked, and removes them again."""

    def ratings(turn: int) -> tuple[np.ndarray, ...]:
        generator = np.random.default_rng(turn % 2**32)
        users, movies = (BALLAST + generator.integers(size, size=1000) for size in (10**5, 10**4))
        return users, movies, generator.normal(size=(1000, 2))

    ops = np.repeat([ADD, REMOVE], 1000)
    while await caller.goes_on(0.04):
        turn = next(caller.numbers)
        src, dst, rows = map(np.concatenate, zip(ratings(turn), ratings(turn - 100), strict=True))
        updates = graphtide.Updates(ops, src, dst, kind=workload.RATES, attributes=rows)
        with contextlib.suppress(graphtide.Overloaded, graphtide.OutcomeUnknown):
            await caller.client.write(updates, timeout=2)


async def token_reader(caller: Caller) -> None:
    """Hands what it has seen to a new client again and again."""
    while await caller.goes_on(0.1):
        await caller.read(caller.some(80))
        if random.random() < 0.05:
            old = caller.client
            caller.client = await connect(caller.folder, caller.name, old.seen())
            await old.close()


async def concurrent_reader(caller: Caller) -> None:
    """Reads of one vertex can be answered while another partition is down."""

    async def keep_reading(count: int, timeout: float) -> None:
        while await caller.goes_on(0.1):
            await caller.read(caller.some(count), timeout=timeout)

    styles = [(1, 0.2), (1, 0.2), (2, 10), (20, 0.5), (60, 10)]
    await asyncio.gather(*(keep_reading(*style) for style in styles))


async def dumper(caller: Caller) -> None:
    path = caller.folder / "dump.parquet"
    while await caller.goes_on(8):
        path.unlink(missing_ok=True)
        began, done = time.monotonic(), command(caller.folder, "dump", path, "--timeout", 15)
        if done.returncode:
            caller.recorder.note("no dump", done.stderr)
            continue
        table, about = read_checked(path, "id").to_pydict(), pq.read_metadata(path).metadata
        which = np.array([INDEX[key] for key in zip(table["type"], table["id"], strict=True)])
        rows = np.concatenate([_padded(np.float32([row])) for row in table["embedding"]])
        positions = np.full(len(which), int(about[b"graphtide.position"]))
        columns = which, rows, positions, np.zeros(len(which), bool)
        caller.recorder.add(Read(caller.name, began, time.monotonic(), 0, *columns, ""))


async def watcher(caller: Caller) -> None:
    while await caller.goes_on(0.7):
        look(caller.folder, caller.recorder)


def look(folder: Path, recorder: Recorder) -> bool:
    """Note what `status` says, and return whether that is healthy."""
    output = command(folder, "status", "--json").stdout
    status = json.loads(output or '{"nodes": [], "amiss": "no status"}')
    for node in (node for node in status["nodes"] if node["worker"]):
        counts = node["worker"] | node["worker"]["counters"]
        recorder.note("split", str(counts["split"]))
        for name in filter(counts.__getitem__, _SELF_CHECKS):
            recorder.note("problem", f"{node['name']} has {counts[name]} {name}")
    recorder.note("amiss", status["amiss"] or "")
    return not status["amiss"]


async def read_everything(caller: Caller) -> None:
    """Before the load and after it."""
    position = None
    if (caller.folder / "stop").exists():
        position = await caller.write(1, next(caller.workload.churn()), named=True)
    if not await caller.read(np.arange(workload.VERTICES), position, timeout=60):
        caller.recorder.note("problem", "not every vertex could be read")


def keep_backup(folder: Path, recorder: Recorder) -> None:
    """Take a backup, and keep the checked part of it as a batch."""
    for words in (["verify"], ["backup", folder / "whole"]):
        if (done := command(folder, *words)).returncode:
            recorder.note("problem", f"{words[0]}: {done.stdout}{done.stderr}")
    if (folder / "whole").exists():
        np.savez(folder / "backup.npz", *join(list(_parts(folder)), workload.WIDEST_FEATURES))
        (folder / "backup.npz").rename(folder / "backup")
        shutil.rmtree(folder / "whole")


def _parts(folder: Path) -> Iterator[Batch]:
    """An id or an attribute that was never written is a KeyError."""
    for path in folder.glob("whole/vertices/*"):
        table = read_checked(path, "id")
        which = np.array([INDEX[path.name, id_] for id_ in table["id"].to_pylist()])
        rows = np.stack(table["features"].to_numpy())
        yield features(which, _padded(rows, workload.WIDEST_FEATURES))
    codes = {(kind, _bits(row)): code for code, (kind, row) in enumerate(PALETTE)}
    for path in folder.glob("whole/edges/*"):
        kind = tuple(path.name.split("__"))
        triples = [
            (
                INDEX[kind[0], edge["src"]],
                INDEX[kind[2], edge["dst"]],
                codes[kind, _bits(edge.get("attributes"))],
            )
            for edge in read_checked(path, "src").to_pylist()
        ]
        yield edges(ADD, np.array(triples))


def _bits(attributes) -> bytes:
    return b"" if attributes is None else np.asarray(attributes, np.float32).tobytes()


def _padded(rows: np.ndarray, width: int = workload.WIDEST_EMBEDDING) -> np.ndarray:
    return np.pad(rows, [(0, 0), (0, width - rows.shape[1])])


def _play(folder: Path, name: str, role) -> None:
    async def play() -> None:
        caller = Caller(folder, name, await connect(folder, name))
        await role(caller)
        await caller.client.close()

    asyncio.run(play())


ROLES = {
    "orders": named_writer,
    "reviews": named_writer,
    "clicks": automatic_writer,
    "rushes": rushing_writer,
    "swarm": swarming_writer,
    "ballast": ballast_writer,
    "ranker": token_reader,
    "search": concurrent_reader,
    "dumps": dumper,
    "status": watcher,
}


def main(folder: Path) -> None:
    (folder / "record").mkdir(parents=True, exist_ok=True)
    recorder, context = Recorder(folder, "main"), multiprocessing.get_context("spawn")
    recorder.note("clock", str(time.time()))
    guarded(_play, folder, "first", read_everything)
    players = [context.Process(target=guarded, args=(_play, folder, *r)) for r in ROLES.items()]
    for player in players:
        player.start()
    while not (folder / "stop").exists():
        time.sleep(0.2)
    recorder.note("stopping", "")
    deadline = time.monotonic() + 120
    for name, player in zip(ROLES, players, strict=True):
        player.join(max(0, deadline - time.monotonic()))
        if player.exitcode != 0:
            recorder.note("problem", f"{name} ended with {player.exitcode}")
            player.kill()
    while not (is_healthy := look(folder, recorder)) and time.monotonic() < deadline:
        time.sleep(1)
    if not is_healthy:
        recorder.note("problem", "not healthy 120 s after the end")
    guarded(_play, folder, "last", read_everything)
    keep_backup(folder, recorder)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
