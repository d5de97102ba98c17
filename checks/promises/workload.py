"""The first graph and every batch, as functions of the seed, so that the judge can make them again.

Vertices are numbered from 0 here, and `Workload.ids` has what the cluster calls them. In order:

    active      power-law edges come and go, and features change
    tallies     each batch adds one edge between two of these, its own, which nothing removes
    beacons     the probe gives them new features in turn
    ephemeral   are given features and removed, and have no edges
    giants      two, if the configuration has followers
    followers
"""

from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import graphtide
from checks.promises.configurations import Plan

ADD, REMOVE, SET_FEATURES, REMOVE_VERTEX, CLEAR = range(5)
NO_TIME = np.iinfo(np.int64).min  # which is NaT
EPOCH_MS = 1_700_000_000_000
# How many edges each writer adds in a batch. It removes as many.
WRITERS = {"bulk-0": 500, "bulk-1": 1500, "flood": 5000, "probe": 4, "unnamed": 30, "http": 10}
WRITERS |= {"giant": 0}
TALLY_ROW, TALLY_COLUMNS, BEACONS, EPHEMERAL = 256, 2048, 1024, 2000
GIANT_REMOVED_AT = 0.7  # of the run


class Batch(NamedTuple):
    """What a batch is made from. It removes the edges that the batch `undoes` added."""

    writer: str
    sequence: int
    second: int
    undoes: "Batch | None" = None


class Columns(NamedTuple):
    op: np.ndarray
    src: np.ndarray
    dst: np.ndarray
    kind: np.ndarray
    time: np.ndarray
    features: np.ndarray  # only of the rows that set them


class Workload:
    def __init__(self, plan: Plan) -> None:
        self.plan, self.configuration = plan, plan.configuration
        self.width = self.configuration.widths[0]
        self.active = self.tallies = self.configuration.vertices
        self.beacons = self.tallies + len(WRITERS) * TALLY_ROW + TALLY_COLUMNS
        self.ephemeral = self.beacons + BEACONS
        self.giants = self.ephemeral + EPHEMERAL
        self.followers = self.giants + 2
        self.count = self.followers + self.configuration.followers

    @cached_property
    def ids(self) -> pa.Array:
        """Sparse integers, or text of 3 to 50 bytes."""
        numbers = np.arange(self.count) * 0x2545F4914F6CDD1D & (1 << 63) - 1
        if not self.configuration.has_text_ids:
            return pa.array(numbers)
        prefixes = "u-", "käufer/", "", "a-rather-long-listing-name-"
        return pa.array(f"{prefixes[n % 4]}{n:03x}" for n in numbers.tolist())

    def numbers(self, ids: object) -> np.ndarray:
        """The inverse of `ids`. It fails on an id that nobody wrote."""
        if self.configuration.has_text_ids:
            return np.array([self._by_text[each] for each in np.asarray(ids)], np.int64)
        numbers = np.asarray(ids) * pow(0x2545F4914F6CDD1D, -1, 1 << 63) & (1 << 63) - 1
        assert (numbers < self.count).all(), "an id that nobody wrote"
        return numbers

    @cached_property
    def _by_text(self) -> dict[str, int]:
        return {text: number for number, text in enumerate(self.ids.to_pylist())}

    def tally(self, batch: Batch) -> tuple[int, int]:
        column, row = divmod(batch.sequence, TALLY_ROW)
        assert column < TALLY_COLUMNS
        first = self.tallies + list(WRITERS).index(batch.writer) * TALLY_ROW
        return first + row, self.beacons - TALLY_COLUMNS + column

    def beacon(self, batch: Batch) -> int:
        return self.beacons + batch.sequence % BEACONS

    def first_graph(self) -> Columns:
        random = np.random.default_rng([self.plan.seed, 0])
        edges = self._edges(random, self.configuration.edges, -60)
        followers = np.arange(self.followers, self.count)
        featured = np.concatenate([np.arange(self.active), followers])
        parts = [_rows(SET_FEATURES, featured), _rows(ADD, *edges)]
        if len(followers):
            followers = np.concatenate([followers, np.arange(0, self.active, 50)])
            parts += [_rows(ADD, followers, self.giants + each) for each in range(2)]
        return self._joined(random, parts)

    def save_first_graph(self, folder: Path) -> None:
        first = self.first_graph()
        is_edge = first.op == ADD
        features = pa.FixedSizeListArray.from_arrays(first.features.ravel(), self.width)
        edges = {"src": self.ids.take(first.src[is_edge]), "dst": self.ids.take(first.dst[is_edge])}
        edges["kind"] = first.kind[is_edge]
        if self.configuration.latest:
            edges["time"] = first.time[is_edge].view("datetime64[ms]")
        vertices = {"id": self.ids.take(first.src[~is_edge]), "features": features}
        for name, columns in ("vertices", vertices), ("edges", edges):
            (folder / name).mkdir(parents=True)
            pq.write_table(pa.table(columns), folder / name / "0.parquet")

    def columns(self, batch: Batch) -> Columns:
        random, size = self._random(batch), WRITERS[batch.writer]
        parts = [_rows(ADD, *self._added(batch, random)), _rows(ADD, *self.tally(batch))]
        if batch.undoes:
            src, dst, kind, time = self._added(batch.undoes, self._random(batch.undoes))
            src, dst = np.where(random.random(size) < 0.2, [dst, src], [src, dst])
            time = np.where(random.random(size) < 0.2, NO_TIME, time)
            op = np.where(random.random(size) < 0.02, CLEAR, REMOVE)
            parts.append(_rows(op, src, dst, kind, time))
        parts.append(_rows(SET_FEATURES, random.integers(self.active, size=size // 10)))
        parts.append(_rows(SET_FEATURES, self._popular(random, random.poisson(size / 1000))))
        parts.append(
            _rows(REMOVE_VERTEX, random.integers(self.active, size=random.poisson(size / 4000)))
        )
        parts.append(
            _rows(
                [SET_FEATURES, REMOVE_VERTEX], self.ephemeral + random.integers(EPHEMERAL, size=2)
            )
        )
        if batch.writer == "probe":
            parts.append(_rows(SET_FEATURES, self.beacon(batch)))
        if batch.writer == "giant":
            is_late = batch.second > GIANT_REMOVED_AT * self.plan.seconds
            giant = self.giants + batch.sequence % 2
            parts.append(
                _rows(REMOVE_VERTEX if is_late and giant > self.giants else SET_FEATURES, giant)
            )
        return self._joined(random, parts)

    def updates(self, batch: Batch) -> graphtide.Updates:
        op, src, dst, kind, time, rows = self.columns(batch)
        features = np.zeros((len(op), self.width), np.float32)
        features[op == SET_FEATURES] = rows
        times = time.view("datetime64[ms]") if self.configuration.latest else None
        return graphtide.Updates(
            op, self.ids.take(src), self.ids.take(dst), kind, features, time=times
        )

    def to_read(self, random: np.random.Generator, count: int) -> np.ndarray:
        """Mostly popular vertices, and some of every sort. Giants are dear to judge, and rare."""
        others = random.integers(self.giants, size=count // 3)
        if self.count > self.followers:
            others[::2] = random.integers(self.followers, self.count, size=len(others[::2]))
            if random.random() < 0.01:
                others[0] = self.giants + random.integers(2)
        return random.permutation(np.append(self._popular(random, count - len(others)), others))

    def _random(self, batch: Batch) -> np.random.Generator:
        writer = 1 + list(WRITERS).index(batch.writer)
        return np.random.default_rng([self.plan.seed, writer, batch.sequence])

    def _popular(self, random: np.random.Generator, count: int) -> np.ndarray:
        return (self.active * random.random(count) ** 3).astype(np.int64)

    def _added(self, batch: Batch, random: np.random.Generator) -> tuple[np.ndarray, ...]:
        src, dst, kind, time = self._edges(random, WRITERS[batch.writer], batch.second)
        if batch.writer == "flood":  # a flash sale
            dst[random.random(len(dst)) < 0.4] = 100 + batch.second // 60
        if batch.writer == "bulk-0" and self.count > self.followers:
            dst[:5] = self.giants
        return src, dst, kind, time

    def _edges(
        self, random: np.random.Generator, count: int, second: int
    ) -> tuple[np.ndarray, ...]:
        """With loops, repeated edges, late times, and many equal times."""
        src, dst = random.integers(self.active, size=count), self._popular(random, count)
        kind = random.integers(3, size=count)
        dst[7::300] = src[7::300]
        for column in src, dst, kind:
            column[3::30] = column[2:-1:30]
        return src, dst, kind, EPOCH_MS + 1000 * (second - random.integers(30, size=count))

    def _joined(self, random: np.random.Generator, parts: list[np.ndarray]) -> Columns:
        rows = np.concatenate(parts, axis=1)
        op, src, dst, kind, time = rows.take(random.permutation(rows.shape[1]), axis=1)
        if not self.configuration.latest:
            time[:] = NO_TIME
        features = random.random(((op == SET_FEATURES).sum(), self.width), np.float32) * 4 - 2
        return Columns(op.astype(np.uint8), src, dst, kind.astype(np.uint8), time, features)


def _rows(
    op: object, src: object, dst: object = 0, kind: object = 0, time: object = EPOCH_MS
) -> np.ndarray:
    return np.array(np.broadcast_arrays(op, np.atleast_1d(src), dst, kind, time), np.int64)
