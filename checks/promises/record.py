"""What clients and the operator write down. Times are of the machine's monotonic clock."""

import pickle
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow.parquet as pq

from checks.promises.workload import NO_TIME, Batch, Workload

_MULTIPLIERS = np.random.default_rng(0).integers(1 << 32, size=1024, dtype=np.uint32) | 1


class Write(NamedTuple):
    """One call. The outcome is "saved", or the name of an error."""

    batch: Batch
    began: float
    ended: float
    timeout_s: float
    outcome: str
    position: int
    message: str


class Rows(NamedTuple):
    vertices: np.ndarray
    positions: np.ndarray
    digests: np.ndarray  # of each row's bits
    embeddings: np.ndarray  # of the first few rows, or of none
    model: str


class Read(NamedTuple):
    client: str
    asked_model: str | None
    at_least: int
    began: float
    ended: float
    timeout_s: float
    rows: Rows | None = None
    stale: np.ndarray | None = None
    error: str = ""


class Change(NamedTuple):
    """Of the feed."""

    ended: float
    rows: Rows
    removed: np.ndarray
    through: int


class Held(NamedTuple):
    """All that a consumer of the feed has at the end, or that a dump has."""

    source: str
    model: str
    position: int
    vertices: np.ndarray
    embeddings: np.ndarray


class Episode(NamedTuple):
    """A fault lasts from `began` to `over`, and `status` is next healthy at `whole`."""

    fault: str
    is_in_burst: bool
    began: float
    over: float
    whole: float


class Note(NamedTuple):
    """Something that the operator did or saw. A "problem" is a violation."""

    kind: str
    text: str
    at: float


def rows_of(
    vertices: np.ndarray, positions: np.ndarray, embeddings: np.ndarray, model: str, kept: int
) -> Rows:
    bits = np.ascontiguousarray(embeddings, np.float32).view(np.uint32)
    digests = (bits * _MULTIPLIERS[: bits.shape[1]]).sum(axis=1, dtype=np.uint32)
    return Rows(
        vertices.astype(np.int32), np.array(positions), digests, embeddings[:kept].copy(), model
    )


class Recorder:
    def __init__(self, folder: Path, name: str) -> None:
        self._file = (folder / f"{name}.record").open("ab", buffering=0)

    def __call__(self, entry: object) -> None:
        self._file.write(pickle.dumps(entry))


@dataclass
class Record:
    workload: Workload
    weights: dict[str, dict[str, np.ndarray]]  # by digest, in the order of the rollouts
    writes: list[Write]
    reads: list[Read]
    changes: list[Change]
    held: list[Held]
    episodes: list[Episode]
    notes: list[Note]
    backup_edges: np.ndarray  # as `Graph.edges`
    backup_features: np.ndarray

    @cached_property
    def acknowledged(self) -> list[Write]:
        return sorted((w for w in self.writes if w.outcome == "saved"), key=lambda w: w.ended)

    @cached_property
    def saved(self) -> list[tuple[int, Batch]]:
        """Each batch at its first position, in their order."""
        positions = {write.batch: write.position for write in reversed(self.acknowledged)}
        return sorted(
            ((position, batch) for batch, position in positions.items()), key=lambda each: each[0]
        )

    @cached_property
    def answered(self) -> list[Read]:
        return [read for read in self.reads if read.rows]

    @cached_property
    def _positions(self) -> np.ndarray:
        return np.array([position for position, _ in self.saved])

    def batches_up_to(self, positions: np.ndarray) -> np.ndarray:
        return self._positions.searchsorted(positions, "right")

    def highest_before(self, times: object) -> np.ndarray:
        """The highest position that any client had been given by then."""
        highest = np.maximum.accumulate([0, *(write.position for write in self.acknowledged)])
        return highest[np.searchsorted([write.ended for write in self.acknowledged], times)]


def load_workload(folder: Path) -> Workload:
    return Workload(pickle.loads((folder / "plan").read_bytes()))


def load(folder: Path) -> Record:
    workload = load_workload(folder)
    entries = [entry for path in sorted(folder.glob("*.record")) for entry in _entries(path)]
    kinds = Write, Read, Change, Held, Episode, Note
    lists = [[entry for entry in entries if isinstance(entry, kind)] for kind in kinds]
    weights = pickle.loads((folder / "weights").read_bytes())
    return Record(workload, weights, *lists, *_backup(workload, folder / "backup"))


def matrix(column: object) -> np.ndarray:
    return column.combine_chunks().flatten().to_numpy().reshape(len(column), -1)


def _entries(path: Path) -> Iterator[object]:
    with path.open("rb") as file:
        while file.peek(1):
            yield pickle.load(file)


def _backup(workload: Workload, folder: Path) -> tuple[np.ndarray, np.ndarray]:
    features = np.zeros((workload.count, workload.width), np.float32)
    if not folder.exists():
        return np.zeros((0, 4), np.int64), features
    vertices, edges = pq.read_table(folder / "vertices"), pq.read_table(folder / "edges")
    features[workload.numbers(vertices["id"])] = matrix(vertices["features"])
    times = np.full(len(edges), NO_TIME)
    if workload.configuration.latest:
        times = edges["time"].to_numpy().astype("datetime64[ms]").view(np.int64)
    ends = workload.numbers(edges["src"]), workload.numbers(edges["dst"])
    return np.column_stack([*ends, edges["kind"].to_numpy(), times]), features
