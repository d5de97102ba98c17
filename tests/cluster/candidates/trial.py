"""A real cluster with several models, and a record of what each was written and gave."""

import contextlib
import signal
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import graphtide
from graphtide import Op, ReadResult, Updates
from graphtide.cluster.local import commands as local
from graphtide.metadata.summary import ModelState
from graphtide.model.files import stand_in
from graphtide_lab.checkers.oracle import Oracle
from tests.cluster.test_commands import DST, FEATURES, IDS, SRC, start, succeed
from tests.cluster.test_table_rollout import Training, X, train
from tests.cluster.test_table_writers import tables_of
from tests.e2e.rig import PATIENCE_S, send


class Trial:
    """Its graph begins with the first of three trainings, each of which has tables of its own."""

    def __init__(self, root: Path) -> None:
        self.root, self.folder = root, root / "cluster"
        self.trainings = [train(root, seed, takes_x_alone=True) for seed in (1, 2, 3)]
        self.tables = {each.name: tables_of(each) for each in self.trainings}
        self.position = 0
        self.client: graphtide.Client
        self._models = {each.name: (stand_in(seed=each.seed), each) for each in self.trainings}
        self._history: dict[int, tuple[Updates, Training | None]] = {}
        self._results: dict[str | None, list[ReadResult]] = defaultdict(list)
        self._random = np.random.default_rng(0)

    def run(self, verb: str, *words: object) -> str:
        return succeed(start(verb, "--dir", self.folder, *words))

    def add_model(self, name: str, file: bytes, training: Training) -> None:
        """Other weights for the same tables. The oracle is given `file`."""
        self._models[name] = file, training

    def write(self, training: Training | None = None, edges: int = 3, scale: int = 1) -> int:
        """Edges come and go, and a vertex gets a new x, and a row if a training is given."""
        random = self._random
        op = np.append(random.choice([Op.ADD_EDGE, Op.REMOVE_EDGE], edges), Op.SET_FEATURES)
        features = random.standard_normal((len(op), 16 if training else X), np.float32)
        features[:, X:] *= scale
        ends = np.sort(random.choice(IDS, (2, len(op))), axis=0)  # the graph is undirected
        updates = Updates(op, *ends, features=features)
        tables = training and self.tables[training.name]
        self.position = self.client.write(updates, tables=tables, timeout=PATIENCE_S)
        self._history[self.position] = updates, training
        return self.position

    def read(self, model: str | None = None, at_least: int | None = None) -> ReadResult:
        result = self.client.read(IDS, model=model, at_least=at_least, timeout=PATIENCE_S)
        self._results[model].append(result)
        return result

    def models_of(self, *names: str | None) -> list[str]:
        """Those that give the last write, once all that has been read is checked."""
        found = [self.read(name, self.position).model for name in names]
        self.check()
        return found

    @contextlib.contextmanager
    def busy(self, *names: str | None, rows_of: tuple[Training, ...] = ()) -> Iterator[None]:
        """Write, and read by each name, for as long as the block runs. No call may fail."""

        def write() -> None:
            while not stop.wait(0.02):
                self.write((None, *rows_of)[len(self._history) % (1 + len(rows_of))])

        def read(name: str | None) -> None:
            while not stop.wait(0.2):
                self.read(name)

        stop = threading.Event()
        with ThreadPoolExecutor(1 + len(names)) as pool:
            calls = [pool.submit(write), *(pool.submit(read, name) for name in names)]
            try:
                yield
            finally:
                stop.set()
            for call in calls:
                call.result()

    def check(self) -> None:
        """No name's positions go back, and each row is exact at its own, for its model."""
        by_model = defaultdict(list)
        for results in self._results.values():
            assert (np.diff([each.positions for each in results], axis=0) >= 0).all()
            for result in results:
                by_model[result.model].append(result)
            del results[:-1]
        for model, results in by_model.items():
            positions = np.array([each.positions for each in results])
            embeddings = np.array([each.embeddings for each in results])
            for position, oracle in self.oracles(model, np.unique(positions)):
                reads, rows = np.nonzero(positions == position)
                assert not oracle.reference(IDS[rows]).wrong(embeddings[reads, rows]).any()

    def oracles(self, model: str, positions: np.ndarray) -> Iterator[tuple[int, Oracle]]:
        file, own = self._models[model]
        oracle, pending = Oracle(file), sorted(self._history.items(), reverse=True)
        oracle.apply(Updates(0 * IDS + 2, IDS, features=np.hstack([FEATURES[:, :X], own.rows])))
        oracle.apply(Updates(0 * SRC, SRC, DST))
        for position in positions:
            while pending and pending[-1][0] <= position:
                _, (updates, training) = pending.pop()
                whole = np.tile(oracle.features[int(updates.src[-1])], (len(updates.op), 1))
                taken = 16 if training is own else X
                whole[:, :taken] = updates.features[:, :taken]
                oracle.apply(Updates(updates.op, updates.src, updates.dst, features=whole))
            yield position, oracle

    def states(self) -> dict[str, ModelState]:
        return {each.name: each for each in local.status(self.folder).models}

    def pids(self, name: str) -> list[int]:
        """Of the nodes of that model's workers."""
        status = local.status(self.folder)
        [numbers] = (each.replicas for each in status.models if each.name == name)
        prefixes = tuple(f"worker-{number}-" for number in numbers)
        return [pid for x in status.nodes if x.name.startswith(prefixes) for pid in x.pids]

    @contextlib.contextmanager
    def paused(self, name: str) -> Iterator[None]:
        send(pids := self.pids(name), signal.SIGSTOP)
        try:
            yield
        finally:
            send(pids, signal.SIGCONT)


@contextlib.contextmanager
def open_trial(root: Path, *options: str) -> Iterator[Trial]:
    trial = Trial(root)
    try:
        trial.run("up", *trial.trainings[0].options, *options)
        with graphtide.connect(trial.folder) as trial.client:
            yield trial
    finally:
        if trial.folder.exists():
            local.down(trial.folder)
