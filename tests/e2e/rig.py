"""A real cluster together with the oracle, which is told of every batch that is written."""

import asyncio
import contextlib
import os
import signal
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import graphtide
from graphtide import Op, ReadResult, Updates
from graphtide.client.target import resolve
from graphtide.cluster.local import commands as local
from graphtide.cluster.status import NodeStatus
from graphtide.log.connection import connect
from graphtide.metadata.worker_status import WorkerStatus
from graphtide.model.files import stand_in
from graphtide.node.verify import Verification, verify
from graphtide_lab.checkers.oracle import Oracle
from tests.cluster.waiting import eventually
from tests.keys import PARTITIONER

WIDTH = 16
PATIENCE_S = 120  # for a starved machine: nothing here is a test of speed
IDS = np.concatenate([[0, 2**63 - 1], np.random.default_rng(0).integers(1, 2**63 - 1, 118)])


class Rig:
    """Writes random batches, and judges reads at whatever positions they are tagged with."""

    def __init__(self, folder: Path, client: graphtide.Client, loaded: list[Updates]) -> None:
        self.folder = folder
        self.client = client
        self.position = 0
        self.spared = IDS[:0]  # vertices that no random batch removes
        self._history = [(0, updates) for updates in loaded]
        self._random = np.random.default_rng(1)

    def batch(self, size: int = 40) -> Updates:
        """All four ops. Few enough pairs are used that removals often find their edge."""
        random = self._random
        src = random.integers(len(IDS), size=size)
        dst = np.where(
            random.random(size) < 0.3, 0, (src + random.integers(4, size=size)) % len(IDS)
        )
        op = random.choice(4, size, p=[0.5, 0.29, 0.2, 0.01])
        op[(op == Op.REMOVE_VERTEX) & np.isin(IDS[src], self.spared)] = Op.SET_FEATURES
        features = random.uniform(-8, 8, (size, WIDTH)).astype(np.float32)
        return Updates(op, IDS[src], IDS[dst], random.integers(2, size=size), features)

    def write(self, updates: Updates | None = None) -> int:
        updates = self.batch() if updates is None else updates
        position = self.client.write(updates, timeout=PATIENCE_S)
        self.note(position, updates)
        return position

    def note(self, position: int, updates: Updates) -> None:
        assert position > self.position
        self.position = position
        self._history.append((position, updates))

    @contextlib.contextmanager
    def streaming(self) -> Iterator[None]:
        """Keep writing for as long as the block runs."""
        stop = threading.Event()

        def stream() -> None:
            while not stop.wait(0.02):
                with contextlib.suppress(graphtide.Overloaded):  # certainly not applied
                    self.write()

        with ThreadPoolExecutor(1) as pool:
            writing = pool.submit(stream)
            try:
                yield
            finally:
                stop.set()
            writing.result()

    def read(self, ids: np.ndarray = IDS, at_least: int | None = None) -> ReadResult:
        return self.client.read(ids, at_least=at_least, timeout=PATIENCE_S)

    def check(self, results: list[ReadResult], ids: np.ndarray = IDS) -> None:
        """Successive reads of `ids` never go back, and each row is exact at its position."""
        positions = np.array([result.positions for result in results])
        embeddings = np.array([result.embeddings for result in results])
        assert (np.diff(positions, axis=0) >= 0).all()
        oracle, pending = Oracle(stand_in(), stand_in=True), self._history[::-1]
        for position in np.unique(positions):
            while pending and pending[-1][0] <= position:
                oracle.apply(pending.pop()[1])
            reads, rows = np.nonzero(positions == position)
            assert not oracle.reference(ids[rows]).wrong(embeddings[reads, rows]).any()

    def edges_at(self, position: int) -> Counter[tuple[int, int, int]]:
        """The copies of each (src, dst, kind)."""
        oracle = Oracle(stand_in(), stand_in=True)
        for updates in (updates for at, updates in self._history if at <= position):
            oracle.apply(updates)
        return Counter(tuple(copy[:3]) for copy in oracle.stored)

    def check_all_is_there(self) -> None:
        result = self.read(at_least=self.position)
        assert (result.positions >= self.position).all()
        self.check([result])

    def audit(self) -> Verification:
        async def run() -> Verification:
            access = resolve(self.folder, None)
            log = await connect(access.urls, access.token)
            try:
                return await verify(log, PATIENCE_S)
            finally:
                await log.close()

        return asyncio.run(run())

    def node(self, name: str) -> NodeStatus:
        return next(node for node in local.status(self.folder).nodes if node.name == name)

    def worker(self, name: str) -> WorkerStatus:
        return eventually(lambda: self.node(name).worker)

    def await_healthy(self) -> None:
        eventually(lambda: local.status(self.folder).amiss is None)

    def kill(self, *names: str) -> None:
        """SIGKILL every process of these nodes, or of all."""
        nodes = local.status(self.folder).nodes
        send([pid for n in nodes if not names or n.name in names for pid in n.pids], signal.SIGKILL)

    @contextlib.contextmanager
    def paused(self, *names: str) -> Iterator[None]:
        pids = [pid for name in names for pid in self.node(name).pids]
        send(pids, signal.SIGSTOP)
        try:
            yield
        finally:
            send(pids, signal.SIGCONT)


@contextlib.contextmanager
def open_rig(root: Path, workers: int = 2, **options: object) -> Iterator[Rig]:
    """A cluster that has loaded a small graph. No watchdog runs, so what is killed stays down."""
    loaded = _write_graph(root / "graph")
    folder = root / "cluster"
    chosen = local.ClusterOptions(
        graph=root / "graph",
        workers=workers,
        cores=2,
        watchdog=False,
        partitioner=PARTITIONER,
        **options,
    )
    with (
        local.running(folder, chosen),
        graphtide.connect(folder) as client,
    ):
        yield Rig(folder, client, loaded)


def send(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):  # it has gone with its supervisor
            os.kill(pid, number)


def _write_graph(folder: Path) -> list[Updates]:
    random = np.random.default_rng(2)
    ids, (src, dst) = IDS[:80], random.choice(IDS[:100], (2, 300))
    kind = random.integers(3, size=len(src), dtype=np.uint8)
    features = random.normal(size=(len(ids), WIDTH)).astype(np.float32)
    tables = {
        "vertices": {
            "id": ids,
            "features": pa.FixedSizeListArray.from_arrays(features.ravel(), WIDTH),
        },
        "edges": {"src": src, "dst": dst, "kind": kind},
    }
    for name, columns in tables.items():
        (folder / name).mkdir(parents=True)
        pq.write_table(pa.table(columns), folder / name / "0.parquet")
    return [
        Updates(np.full(len(ids), 2), ids, features=features),
        Updates(np.zeros(len(src), int), src, dst, kind),
    ]
