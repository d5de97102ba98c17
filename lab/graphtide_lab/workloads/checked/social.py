"""A social graph with celebrities, its models, and the batches that change it.

Every batch ends with a *receipt*: one edge between vertices that nothing else touches. So a batch
that is lost or applied twice leaves a trace for ever, whatever later batches do.
"""

import itertools
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from safetensors.numpy import save_file

import graphtide
from graphtide_lab.workloads.checked.batches import (
    ADD,
    BALLAST,
    CLEAR,
    REMOVE,
    REMOVE_VERTEX,
    SET_FEATURES,
    TIME,
    Batch,
    as_times,
    edges,
    features,
    join,
    read_checked,
    vertices,
)

CELEBRITIES = np.arange(4)
HUBS = np.arange(4, 44)  # these grow to hundreds of neighbours, and shrink again
CROWD = np.arange(44, 16_000)
SPIKY = CROWD[:20]  # these are sometimes given extreme features
RECEIPTS = np.arange(16_000, 18_000)
VISITORS = np.arange(18_000, 20_000)  # not loaded, and often removed
VERTICES = 20_100  # the last hundred are never written

_EXTREMES = np.array(
    [1e4, -1e4, 9999.999, 1e-30, -1e-44, -0.0, 8, 1234.5, 1e-7, 32, -4096], np.float32
)


def _badly_distributed_ids() -> np.ndarray:
    number = np.arange(VERTICES)
    scattered = np.random.default_rng(0).integers(1 << 50, 1 << 62, VERTICES)
    return np.asarray(
        np.choose(number % 4, [number, (2**63 - 1) - number // 4, number << 32, scattered])
    )


IDS = _badly_distributed_ids().astype(np.int64)
# Loaded ballast, for scenarios with large windows. All follow the first, and the dense ones have
# enough neighbours to be dear to read.
FOLLOWERS = 2 * BALLAST - 1 - np.arange(140_000)
DENSE = FOLLOWERS[1:3001]
_PAIRS = np.tile(FOLLOWERS[-4000:].reshape(2, -1), 2)
_CHURN = np.vstack([np.repeat([ADD, REMOVE], 2000), _PAIRS])
RIDERS = {  # by client
    "glut": _CHURN,
    "surplus": _CHURN,
    "giants": np.array([[SET_FEATURES], [FOLLOWERS[0]], [0]]),
}


class Workload:
    """It also translates between the record's numbers and what a cluster is sent and gives."""

    vertex_count = VERTICES  # that there are before any batch is sent
    undirected_kinds: tuple[int, ...] = ()  # whose removals find a copy in either order
    has_times = False

    def __init__(self, width: int) -> None:
        self.width, self._random = width, np.random.default_rng()
        self.rider = np.zeros((3, 0), np.int64)  # ballast that ends each batch: op, src and dst

    def ids(self, which: np.ndarray) -> np.ndarray:
        return np.asarray(IDS[which])

    def numbers(self, table: pa.Table, column: str) -> np.ndarray:
        return places_in(IDS, table[column].to_numpy())

    def types(self, which: np.ndarray) -> list[tuple[str | None, np.ndarray]]:
        """Each type among these vertices, with a mask of those that have it."""
        return [(None, np.ones(len(which), bool))]

    def updates(self, batch: Batch) -> graphtide.Updates:
        op, src, dst = np.hstack([[batch.op, self.ids(batch.src), self.ids(batch.dst)], self.rider])
        rows = np.zeros((len(op), batch.features.shape[1]), np.float32)
        rows[np.flatnonzero(batch.op == SET_FEATURES)] = batch.features
        kind, time = (np.pad(each, (0, self.rider.shape[1])) for each in (batch.kind, batch.time))
        times = as_times(time) if self.has_times else None
        return graphtide.Updates(op, src, dst, kind, rows, time=times)

    def is_valid(self, batch: Batch) -> bool:
        return bool((np.abs(batch.features) <= 1e4).all())

    def spoilt(self, batch: Batch) -> Batch:
        """With one row that must be refused."""
        batch.features[-1, -1] = self._random.choice([np.nan, np.inf, 10_001])
        return batch

    def loaded(self, folder: Path) -> Batch:
        """Position 0, which `save_graph` has put in this folder."""
        return self.read_graph(folder)

    def read_graph(self, folder: Path) -> Batch:
        """The checked part of a saved graph or a backup."""
        featured, ends = (
            read_checked(folder / "vertices", "id"),
            read_checked(folder / "edges", "src"),
        )
        triples = np.column_stack(
            [self.numbers(ends, "src"), self.numbers(ends, "dst"), ends["kind"]]
        )
        if self.has_times:
            triples[:, 2] |= ends["time"].to_numpy().astype(TIME).astype(np.int64) << 8
        rows = np.stack(featured["features"].to_numpy())
        return join([features(self.numbers(featured, "id"), rows), edges(ADD, triples)], self.width)

    def save_graph(self, folder: Path) -> None:
        batch = self.initial()
        rows, is_edge = batch.features, batch.op == ADD
        column = pa.FixedSizeListArray.from_arrays(rows.ravel(), rows.shape[1])
        src, dst = self.ids(batch.src), self.ids(batch.dst)
        tables = {
            "vertices": {"id": src[~is_edge], "features": column},
            "edges": {"src": src[is_edge], "dst": dst[is_edge], "kind": batch.kind[is_edge]},
        }
        if self.has_times:
            tables["edges"]["time"] = as_times(batch.time[is_edge])
        for name, columns in tables.items():
            (folder / name).mkdir(parents=True)
            pq.write_table(pa.table(columns), folder / name / "0.parquet")

    def ballast(self, turn: int) -> list[graphtide.Updates]:
        """Adds and removes vertices that no others touch, so that indexes grow and are reused."""
        added, removed = (BALLAST + 1500 * at + np.arange(1500) for at in (turn, turn // 2))
        return [
            graphtide.Updates(np.full(750, ADD), added[::2], added[1::2]),
            graphtide.Updates(np.full(750, REMOVE_VERTEX), removed[turn % 2 :: 2]),
        ]

    def initial(self) -> Batch:
        loaded = np.arange(VISITORS[0])
        fans = [self._edges(CROWD, CELEBRITIES, 14_000), self._edges(CROWD, HUBS, 6_000)]
        triples = np.concatenate([self._edges(CROWD, CROWD, 50_000), *fans])
        return join([self._features(loaded), edges(ADD, triples)], self.width)

    def churn(self) -> Iterator[Batch]:
        """Small mixed batches. Celebrities change in one third of the run, in stretches."""
        random, mine = self._random, self._edges(CROWD, CROWD, 100)
        for turn in itertools.count():
            added = self._new_edges(int(random.integers(1, 60)))
            mine = random.permutation(np.concatenate([mine, added]))
            removed, mine = np.split(mine, [len(added) if len(mine) > 3000 else 5])
            near_misses = np.concatenate([added[:2, [1, 0, 2]], added[:2] ^ [0, 0, 1]])
            parts = [edges(ADD, added), edges(REMOVE, removed), edges(REMOVE, near_misses)]
            parts += [edges(ADD, added[:3]), edges(REMOVE, added[:3])]
            parts += [edges(ADD, added[-9:-7]), edges(CLEAR, np.vstack([added[-9:-7], mine[:1]]))]
            parts += [self._features(random.choice(CROWD, 20)), self._features(added[-2:, 0])]
            parts.append(vertices(REMOVE_VERTEX, added[-1:, 0]))
            if random.random() < 0.2:
                parts.append(vertices(REMOVE_VERTEX, random.choice(CROWD, 2)))
            if turn // 50 % 3 == 0 and random.random() < 0.3:
                parts.append(self._features(random.choice(CELEBRITIES, 1)))
            yield self.with_receipt([parts[at] for at in random.permutation(len(parts))])

    def events(self) -> Iterator[Batch]:
        """Flash sales, extreme features, tiny changes, and celebrities who leave and return."""
        random = self._random
        while True:
            sale = self._edges(CROWD, random.choice(HUBS, 4), 1600)
            star, hub = random.choice(CELEBRITIES, 1), random.choice(HUBS, 1)
            spiked = np.concatenate([SPIKY, hub, star[: random.integers(2)]])
            rush = self._edges(CROWD, random.choice(CELEBRITIES, 1), 12_000)
            steps = [
                [edges(ADD, sale)],
                [features(spiked, random.choice(_EXTREMES, (len(spiked), self.width)))],
                [self._features(spiked)],
                *self._nudges(np.concatenate([star, hub, random.choice(CROWD, 50)])),
                [edges(REMOVE, sale)],
                [edges(ADD, rush)],
                [vertices(REMOVE_VERTEX, np.concatenate([star, hub]))],
                [edges(REMOVE, rush)],
                [edges(ADD, self._edges(CROWD, star, 3500)), self._features(star)],
            ]
            yield from map(self.with_receipt, steps)

    def storm(self) -> Iterator[Batch]:
        """Batches that change nearly every row. Some have enough edges to split a vertex."""
        while True:
            rush = self._edges(CROWD, self._random.choice(CROWD[0], 1), 10_000)
            for extra in ([edges(ADD, rush)], [], [edges(REMOVE, rush)], *[[]] * 5):
                between_stars = edges(ADD, self._edges(CELEBRITIES, np.arange(CROWD[0]), 4))
                stars = self._features(np.arange(CROWD[0]))
                yield self.with_receipt([stars, between_stars, *extra])

    def trifle(self) -> Batch:
        return self.with_receipt([self._features(self._random.choice(CROWD, 2))])

    def for_a_celebrity(self) -> Batch:
        """Beside a giant's row, these go early too. So a read that showed them would be wrong."""
        star = self._random.choice(CELEBRITIES, 1)
        comeback = [vertices(REMOVE_VERTEX, star), edges(ADD, self._edges(CROWD, star, 2500))]
        return self.with_receipt([*comeback * (self._random.random() < 0.1), self._features(star)])

    def flood(self) -> Iterator[Batch]:
        """Large batches that leave little but their receipts."""
        triples = self._edges(CROWD, CROWD, 20_000)
        while True:
            yield self.with_receipt([edges(ADD, triples), edges(REMOVE, triples)])

    def with_receipt(self, parts: list[Batch]) -> Batch:
        return join([*parts, edges(ADD, self._edges(RECEIPTS, RECEIPTS, 1))], self.width)

    def touched(self, batch: Batch) -> np.ndarray:
        """Vertices to read after it."""
        return np.append(batch.src, batch.dst[-1])

    def to_read(self, count: int) -> np.ndarray:
        popular = self._random.integers(CROWD[40], size=count // 8)
        return np.concatenate([popular, self._random.integers(VERTICES, size=count)])

    def _nudges(self, which: np.ndarray) -> Iterator[list[Batch]]:
        """The same features again and again, with a few columns changed by more and more."""
        rows = self._features(which).features
        for size in (0, 0, 1e-7, 1e-5, 1e-4, 1e-3, 0.1, 0):
            rows = np.clip(rows + size * (self._random.random(rows.shape) < 0.1), -8, 8)
            yield [features(which, rows)]

    def _new_edges(self, count: int) -> np.ndarray:
        loops = self._edges(CROWD, CROWD, 1)[:, [0, 0, 2]]
        between_hubs = self._edges(HUBS, np.arange(CROWD[0]), 1)
        fans = [self._edges(CROWD, CELEBRITIES, 6), self._edges(CROWD, HUBS, 6)]
        visits = self._edges(VISITORS, np.arange(RECEIPTS[0]), 4)
        ordinary = self._edges(CROWD, CROWD, count)
        return np.concatenate([ordinary, loops, between_hubs, *fans, visits])

    def _edges(self, sources: np.ndarray, targets: np.ndarray, count: int) -> np.ndarray:
        columns = (sources, targets, np.array([0, 1, 2, 255]))
        return np.column_stack([self._random.choice(column, count) for column in columns])

    def _features(self, which: np.ndarray) -> Batch:
        scales = self._random.choice([0.01, 1, 1, 4], (len(which), 1))
        rows = scales * self._random.normal(size=(len(which), self.width))
        return features(which, np.clip(rows, -8, 8))


def places_in(known: np.ndarray, ids: np.ndarray) -> np.ndarray:
    order = np.argsort(known)
    found = order[np.searchsorted(known, ids, sorter=order).clip(max=len(known) - 1)]
    if (known[found] != ids).any():
        raise ValueError("the cluster has an id that was never written")
    return np.asarray(found)


def save_followers(width: int, folder: Path) -> None:
    """Add the loaded ballast to a saved graph."""
    random = np.random.default_rng()
    rows = random.normal(size=len(FOLLOWERS) * width).astype(np.float32)
    column = pa.FixedSizeListArray.from_arrays(rows, width)
    pq.write_table(pa.table({"id": FOLLOWERS, "features": column}), folder / "vertices/1.parquet")
    pairs: list[Any] = [
        (FOLLOWERS, np.full_like(FOLLOWERS, FOLLOWERS[0])),
        (FOLLOWERS, random.permutation(FOLLOWERS)),
        random.choice(DENSE, (2, 50 * len(DENSE))),
    ]
    src, dst = np.concatenate(pairs, axis=1)
    table = pa.table({"src": src, "dst": dst, "kind": np.zeros(len(src), np.uint8)})
    pq.write_table(table, folder / "edges/1.parquet")


def save_giant(folder: Path) -> None:
    """Give the first of the loaded ballast so many edges that changes to it take turns."""
    src, kind = np.tile(FOLLOWERS, 8), np.arange(8, dtype=np.uint8).repeat(len(FOLLOWERS))
    table = pa.table({"src": src, "dst": np.full_like(src, FOLLOWERS[0]), "kind": kind})
    pq.write_table(table, folder / "edges/2.parquet")


def save_model(widths: tuple[int, ...], path: Path, keep: dict[str, int] | None = None) -> None:
    """A GraphSAGE with means and maxima, whose weights are drawn as PyG draws them."""
    random, tensors = np.random.default_rng(), {}
    for layer, (before, after) in enumerate(itertools.pairwise(widths)):
        for name, shape, fan_in in (
            ("lin_l.weight", (after, 2 * before), 2 * before),
            ("lin_l.bias", after, 2 * before),
            ("lin_r.weight", (after, before), before),
        ):
            weights = random.uniform(-1, 1, shape) / fan_in**0.5
            tensors[f"convs.{layer}.{name}"] = weights.astype(np.float32)
    description = {"architecture": "sage", "aggr": ["mean", "max"], "activation": "relu"}
    save_file(
        tensors, path, {"graphtide": json.dumps(description | ({"keep": keep} if keep else {}))}
    )
