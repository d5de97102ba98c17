"""A light workload, for residents and visitors. Each batch has three parts, on separate vertices:

- The *core* is a graph small enough for the oracle to recompute at every position that is read.
  Its hubs fill and drain like a tide, so that each is promoted and demoted again and again.
- The *witness* is a vertex of the batch's own, whose embedding tells how many times the batch has
  been applied. So a lost or repeated batch cannot be hidden by later updates.
- The *ballast* is only there to keep the cluster busy. It is neither recorded nor read.
"""

import numpy as np
import pyarrow as pa

from graphtide import Op, Updates
from graphtide.protocol.arrays import Int64s
from graphtide_lab.workloads.checked.batches import BALLAST, Batch, join
from graphtide_lab.workloads.checked.social import Workload, places_in

WIDTH = 16
FIRST_WITNESS_ID = 1 << 62
CORE = np.arange(1_000)  # witnesses have the numbers after these
CORE_IDS = 2 * BALLAST + np.random.default_rng(0).choice(1 << 61, len(CORE), replace=False)
MOST_SOURCES = 4  # of witnesses: three residents, and the last write
TIDAL_HUBS, STEADY_HUB = CORE[:3].tolist(), int(CORE[3])
HUBS = CORE[:4]

TIDE_PERIOD_S = 9.0
HIGH_TIDE_EDGES = 800  # for each hub, over all writers: some 550 distinct neighbours
TIDE_STEP_EDGES = 25
CHURN_EDGES = 150  # that each writer keeps in the graph
BALLAST_VERTICES = 40_000
BALLAST_EDGES = 200_000

Edge = tuple[int, int, int]
Row = tuple[int, int, int, int]  # op, src, dst, kind


class WitnessedWorkload(Workload):
    vertex_count = len(CORE)
    ballast_updates = 0  # in each batch

    def ids(self, which: np.ndarray) -> np.ndarray:
        in_core = CORE_IDS[which % len(CORE)]
        return np.asarray(np.where(which < len(CORE), in_core, FIRST_WITNESS_ID + which))

    def numbers(self, table: pa.Table, column: str) -> np.ndarray:
        ids = table[column].to_numpy()
        found, is_core = ids - FIRST_WITNESS_ID, ids < FIRST_WITNESS_ID
        found[is_core] = places_in(CORE_IDS, ids[is_core])
        return np.asarray(found)

    def updates(self, batch: Batch) -> Updates:
        """With its ballast, which is the same for the same batch in any process."""
        parts = super().updates(batch), _ballast(int(batch.src[-1]), self.ballast_updates)
        names = "op", "src", "dst", "kind", "features"
        return Updates(*(np.concatenate([getattr(p, name) for p in parts]) for name in names))

    def initial(self) -> Batch:
        """Random edges, some of them doubled, and one hub."""
        rng = np.random.default_rng(1)
        ends = [*rng.choice(CORE, (700, 2)).tolist(), *((v, STEADY_HUB) for v in range(400))]
        rows: list[Row] = [(Op.SET_FEATURES, vertex, 0, 0) for vertex in range(900)]
        rows += [(Op.ADD_EDGE, src, dst, 0) for src, dst in ends + ends[::10]]
        return _columns(rows, rng)

    def trifle(self) -> Batch:
        return witnessed(_columns([], self._random), witness_of(MOST_SOURCES - 1, 0))


def witness_of(source: int, count: int) -> int:
    """The witness of a source's `count`th batch. The number after it is its partner's."""
    return len(CORE) + 2 * (count * MOST_SOURCES + source)


def witnessed(core: Batch, witness: int) -> Batch:
    """After n applications, the witness has one self loop and n edges to its partner."""
    rows: list[Row] = [
        (Op.SET_FEATURES, witness, 0, 0),
        (Op.ADD_EDGE, witness, witness + 1, 0),
        (Op.REMOVE_EDGE, witness, witness, 0),
        (Op.ADD_EDGE, witness, witness, 0),
    ]
    return join([core, _columns(rows, np.random.default_rng(2))], WIDTH)


def to_read(rng: np.random.Generator, witnesses: list[int]) -> Int64s:
    """Half of all reads are tiny, so that they are answered while some partitions cannot be."""
    if rng.random() < 0.5:
        return rng.choice(np.array([*HUBS, *rng.choice(CORE, 8), *witnesses[-4:]]), 1)
    return np.array([*HUBS, *rng.choice(CORE, 100), *witnesses], np.int64)


class CoreStream:
    """One source's changes to the core. It removes what it added, so the core stays small."""

    def __init__(self, rng: np.random.Generator, sources: int) -> None:
        self._rng = rng
        self._high_tide = HIGH_TIDE_EDGES / sources
        self._tides: dict[int, list[Edge]] = {hub: [] for hub in TIDAL_HUBS}
        self._churn: list[Edge] = []

    def next_updates(self, now_s: float) -> Batch:
        rows = [row for hub in TIDAL_HUBS for row in self._tide(hub, now_s)]
        rows += self._churn_edges() + self._rare_updates()
        rows += [(Op.SET_FEATURES, self._vertex(), 0, 0) for _ in range(2)]
        return _columns([rows[index] for index in self._rng.permutation(len(rows))], self._rng)

    def _tide(self, hub: int, now_s: float) -> list[Row]:
        phase = (now_s / TIDE_PERIOD_S + TIDAL_HUBS.index(hub) / len(TIDAL_HUBS)) % 1
        level = int(self._high_tide * np.clip(3 * abs(phase - 0.5) - 0.25, 0, 1))
        edges = self._tides[hub]
        change = int(np.clip(level - len(edges), -TIDE_STEP_EDGES, TIDE_STEP_EDGES))
        rows = [self._add(edges, self._vertex(), hub) for _ in range(change)]
        return rows + [self._remove(edges) for _ in range(-change)]

    def _churn_edges(self) -> list[Row]:
        src, dst = self._vertex(), self._vertex()
        ends = [(src, dst), (src, dst), (self._vertex(), self._vertex())]
        rows = [self._add(self._churn, *pair) for pair in ends]
        return rows + [self._remove(self._churn) for _ in range(len(self._churn) - CHURN_EDGES)]

    def _rare_updates(self) -> list[Row]:
        hub, other_hub = self._rng.choice(HUBS, 2).tolist()
        vertex = self._vertex()
        chances: list[tuple[float, Row]] = [
            (0.05, (Op.SET_FEATURES, hub, 0, 0)),
            (0.05, (Op.REMOVE_EDGE, vertex, hub, 1)),  # seldom there
            (0.03, (Op.REMOVE_VERTEX, int(self._rng.choice(CORE[len(HUBS) :])), 0, 0)),
            (0.0005, (Op.REMOVE_VERTEX, int(self._rng.choice(TIDAL_HUBS)), 0, 0)),
        ]
        rows = [row for chance, row in chances if self._rng.random() < chance]
        for chance, src, dst in [(0.05, hub, other_hub), (0.05, vertex, vertex)]:
            if self._rng.random() < chance:
                rows.append(self._add(self._churn, src, dst))
        if self._rng.random() < 0.03:  # makes up for the followers that are removed
            rows.append((Op.ADD_EDGE, vertex, STEADY_HUB, 0))
        if self._rng.random() < 0.05:
            rows.append((Op.CLEAR_EDGES, *self._churn[0]))
        return rows

    def _add(self, edges: list[Edge], src: int, dst: int) -> Row:
        if self._rng.random() < 0.3:
            src, dst = dst, src
        edges.append((src, dst, int(self._rng.integers(2))))
        return (Op.ADD_EDGE, *edges[-1])

    def _remove(self, edges: list[Edge]) -> Row:
        return (Op.REMOVE_EDGE, *edges.pop(self._rng.integers(len(edges))))

    def _vertex(self) -> int:
        return int(CORE[self._rng.integers(len(CORE))])


def _columns(rows: list[Row], rng: np.random.Generator) -> Batch:
    op, src, dst, kind = np.array(rows, np.int64).reshape(-1, 4).T
    features = rng.uniform(-4, 4, (len(rows), WIDTH)).astype(np.float32)[op == Op.SET_FEATURES]
    return Batch(op.astype(np.uint8), src, dst, kind.astype(np.uint8), features, 0 * src)


def _ballast(seed: int, count: int) -> Updates:
    rng = np.random.default_rng(seed)
    ops = np.array([Op.ADD_EDGE, Op.REMOVE_EDGE, Op.SET_FEATURES], np.uint8)
    edges = rng.integers(BALLAST_EDGES, size=count)
    return Updates(
        op=rng.choice(ops, count, p=[0.4, 0.5, 0.1]),
        src=BALLAST + edges % BALLAST_VERTICES,
        dst=BALLAST + edges**2 // BALLAST_EDGES % BALLAST_VERTICES,
        kind=np.zeros(count, np.uint8),
        features=rng.standard_normal((count, WIDTH), np.float32),
    )
