"""A graph of users, movies and tags, and the batches that change it.

A vertex is an index, which gives its type and its id.
An edge's `kind` is an index into `PALETTE`, which gives its type and its attributes. So two copies
are the same to the oracle exactly if the contract says that they are.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import graphtide
from graphtide_lab.workloads.checked.batches import (
    ADD,
    BALLAST,
    REMOVE,
    REMOVE_VERTEX,
    SET_FEATURES,
    Batch,
    edges,
    features,
    join,
    padded,
    read_checked,
    vertices,
)
from graphtide_lab.workloads.checked.social import Workload

RATES, FOLLOWS = ("user", "rates", "movie"), ("user", "follows", "user")
DESCRIBES, USES = ("tag", "describes", "movie"), ("user", "uses", "tag")
FEATURE_WIDTHS = {"user": 5, "movie": 12, "tag": 3}
EMBEDDING_WIDTHS = {"user": 8, "movie": 6, "tag": 4}
WIDEST_FEATURES, WIDEST_EMBEDDING = max(FEATURE_WIDTHS.values()), max(EMBEDDING_WIDTHS.values())

CROWD = {"user": np.arange(2400), "movie": np.arange(2400, 3000), "tag": np.arange(3000, 3200)}
LOADED = {"user": 2000, "movie": 500, "tag": 150}  # the rest have sparse ids
HUBS = np.array([0, 1, 2400, 2401, 3000])
CHANGING = 3200
# Each batch ends with an edge between these, which nothing removes.
RECEIPTS = {"user": np.arange(3200, 3700), "tag": np.arange(3700, 4200)}
VERTICES = 4200

_EXTREMES = np.array([1e4, -1e4, 1e-30, -1e-44, -0.0, 8, 1234.5, 32], np.float32)
_HUB_SHARE = 0.25


def _types_and_ids() -> tuple[np.ndarray, np.ndarray]:
    """Every type uses the same ids, so that mixing up types gives wrong rows."""
    types, ids = np.empty(VERTICES, "U5"), np.zeros(VERTICES, np.int64)
    for name, crowd in CROWD.items():
        which = np.append(crowd, RECEIPTS.get(name, crowd[:0]))
        number = np.arange(len(which) - LOADED[name])
        sparse = np.where(number % 2, (2**56 - 1) - number // 2, (number + 1) << 32)
        types[which], ids[which] = name, np.append(np.arange(LOADED[name]), sparse)
    return types, ids


def _palette() -> list[tuple[tuple[str, str, str], np.ndarray | None]]:
    """Entries 2n and 2n + 1 differ by one bit. The last two must be refused."""
    generator = np.random.default_rng(0)
    ratings, weights = generator.normal(0, 2, (80, 2)), generator.uniform(0, 3, (46, 1))
    ratings[:3], weights[:4, 0] = [[0.0, 0.0], [1e4, -1e4], [1e-30, 5.0]], [0, 1e4, 1e-6, 1]
    entries = []
    for kind, rows in ((RATES, ratings.astype(np.float32)), (FOLLOWS, weights.astype(np.float32))):
        for row in rows:
            entries += [(kind, row), (kind, np.append(np.nextafter(row[:1], 0.5), row[1:]))]
    refused = [(FOLLOWS, np.array([-1], np.float32)), (RATES, np.array([1, np.nan], np.float32))]
    return [*entries, (DESCRIBES, None), (USES, None), *refused]


TYPES, IDS = _types_and_ids()
PALETTE = _palette()
FIRST_INVALID = len(PALETTE) - 2
CODES = {
    kind: np.flatnonzero([entry == kind for entry, _ in PALETTE[:FIRST_INVALID]])
    for kind in (RATES, FOLLOWS, DESCRIBES, USES)
}
# Where a vertex has loops of different weights, PyG's GCN takes any one of them.
_LOOP = CODES[FOLLOWS][10]
INDEX = {key: at for at, key in enumerate(zip(TYPES.tolist(), IDS.tolist(), strict=True))}


def loaded_graph() -> Batch:
    """Position 0. Users follow only higher ids, which is the order that `save_graph` keeps."""
    crowd = {name: which[: LOADED[name]] for name, which in CROWD.items()}
    workload = TypedWorkload(crowd=crowd, seed=1)
    follows = workload.triples(FOLLOWS, 2500)
    follows[:, :2].sort(axis=1)
    others = [workload.triples(*some) for some in ((RATES, 5000), (DESCRIBES, 800), (USES, 800))]
    triples = np.concatenate([follows[follows[:, 0] < follows[:, 1]], *others])
    everyone = np.concatenate(list(crowd.values()))
    return join([workload.features(everyone), edges(ADD, triples)], WIDEST_FEATURES)


class TypedWorkload(Workload):
    """Rows of narrow types are padded with zeros."""

    vertex_count = VERTICES
    undirected_kinds = tuple(CODES[FOLLOWS].tolist())

    def __init__(
        self, width: int = 0, crowd: dict[str, np.ndarray] = CROWD, seed: int | None = None
    ) -> None:
        self.width, self._crowd, self._random = WIDEST_FEATURES, crowd, np.random.default_rng(seed)

    def ids(self, which: np.ndarray) -> np.ndarray:
        return np.asarray(IDS[which])

    def numbers(self, table: pa.Table, column: str) -> np.ndarray:
        keys = zip(table["type"].to_pylist(), table[column].to_pylist(), strict=True)
        return np.array([INDEX[key] for key in keys])

    def types(self, which: np.ndarray) -> list[tuple[str | None, np.ndarray]]:
        return [(name, TYPES[which] == name) for name in np.unique(TYPES[which]).tolist()]

    def updates(self, batch: Batch) -> graphtide.Updates:
        rows, columns = iter(batch.features), list[tuple[Any, ...]]()
        for op, name, code in zip(batch.op, TYPES[batch.src].tolist(), batch.kind, strict=True):
            if op in (ADD, REMOVE):
                columns.append((None, None, *PALETTE[code]))
            else:
                row = next(rows)[: FEATURE_WIDTHS[name]] if op == SET_FEATURES else None
                columns.append((name, row, None, None))
        names = ("type", "features", "kind", "attributes")
        named = dict(zip(names, map(list, zip(*columns, strict=True)), strict=True))
        return graphtide.Updates(op=batch.op, src=IDS[batch.src], dst=IDS[batch.dst], **named)

    def is_valid(self, batch: Batch) -> bool:
        return bool(batch.kind.max() < FIRST_INVALID)

    def spoilt(self, batch: Batch) -> Batch:
        """With a negative weight, or a NaN among its attributes."""
        invalid = np.array([[5, 6, FIRST_INVALID], [5, 2405, FIRST_INVALID + 1]])
        return self.finish(batch, edges(ADD, self._random.choice(invalid, 1)))

    def loaded(self, folder: Path) -> Batch:
        """What the example was made from, and not the files, so `save_graph` is checked too."""
        return loaded_graph()

    def read_graph(self, folder: Path) -> Batch:
        """An id or an attribute that was never written is a KeyError."""
        parts = []
        for path in folder.glob("vertices/*"):
            table = read_checked(path, "id")
            which = np.array([INDEX[path.name, id_] for id_ in table["id"].to_pylist()])
            rows = np.stack(table["features"].to_numpy())
            parts.append(features(which, padded(rows, WIDEST_FEATURES)))
        codes = {(kind, _bits(row)): code for code, (kind, row) in enumerate(PALETTE)}
        for path in folder.glob("edges/*"):
            source, name, target = path.name.split("__")
            triples = [
                (
                    INDEX[source, edge["src"]],
                    INDEX[target, edge["dst"]],
                    codes[(source, name, target), _bits(edge.get("attributes"))],
                )
                for edge in read_checked(path, "src").to_pylist()
            ]
            parts.append(edges(ADD, np.array(triples)))
        return join(parts, WIDEST_FEATURES)

    def ballast(self, turn: int) -> list[graphtide.Updates]:
        """Adds ratings among vertices that are not checked, and removes them again."""

        def ratings(turn: int) -> tuple[np.ndarray, ...]:
            generator = np.random.default_rng(turn % 2**32)
            ends = (BALLAST + generator.integers(size, size=1000) for size in (10**5, 10**4))
            return *ends, generator.normal(size=(1000, 2))

        src, dst, rows = map(np.concatenate, zip(ratings(turn), ratings(turn - 100), strict=True))
        ops = np.repeat([ADD, REMOVE], 1000)
        return [graphtide.Updates(ops, src, dst, kind=RATES, attributes=rows)]

    def touched(self, batch: Batch) -> np.ndarray:
        touched = np.union1d(batch.src, batch.dst)
        return np.asarray(touched[touched < CHANGING])

    def to_read(self, count: int) -> np.ndarray:
        hubs = self._random.choice(HUBS, count // 10)
        return np.append(hubs, self._random.integers(CHANGING, size=count))

    def choose(self, name: str, count: int) -> np.ndarray:
        crowd, hubs = self._crowd[name], HUBS[TYPES[HUBS] == name]
        is_hub = self._random.random(count) < _HUB_SHARE
        return np.where(is_hub, self._random.choice(hubs, count), self._random.choice(crowd, count))

    def triples(self, kind: tuple[str, str, str], count: int) -> np.ndarray:
        src, dst = self.choose(kind[0], count), self.choose(kind[2], count)
        codes = np.where(src == dst, _LOOP, self._random.choice(CODES[kind], count))
        return np.column_stack([src, dst, codes])

    def features(self, which: np.ndarray) -> Batch:
        rows = self._random.normal(0, 1.5, (len(which), WIDEST_FEATURES))
        is_extreme = self._random.random(rows.shape) < 0.001
        rows[is_extreme] = self._random.choice(_EXTREMES, is_extreme.sum())
        widths = [[FEATURE_WIDTHS[name]] for name in TYPES[which]]
        return features(which, np.where(np.arange(WIDEST_FEATURES) < widths, rows, 0))

    def finish(self, *parts: Batch) -> Batch:
        receipt = [[*map(self._random.choice, RECEIPTS.values()), CODES[USES][0]]]
        return join([*parts, edges(ADD, np.array(receipt))], WIDEST_FEATURES)

    def churn(self) -> Iterator[Batch]:
        """Adds edges and repeats of them, and removes old ones, or copies one bit from them."""
        mine = np.zeros((0, 3), np.int64)
        counts = ((RATES, 10), (FOLLOWS, 6), (DESCRIBES, 2), (USES, 2))
        while True:
            new = np.concatenate([self.triples(*some) for some in counts])
            added = self._random.permutation(np.concatenate([new, new[:1], _twins(new[9:11])]))
            old, mine = np.split(np.concatenate([mine, added]), [len(added) * (len(mine) > 1200)])
            missed = _twins(mine[self._random.integers(len(mine), size=3)])
            changed = self._random.integers(CHANGING, size=3)
            if self._random.random() < 0.1:
                changed[0] = self._random.choice(HUBS)
            gone = self._random.integers(CHANGING, size=int(self._random.random() < 0.08))
            parts = [edges(ADD, added), edges(REMOVE, np.concatenate([old, missed]))]
            parts += [self.features(changed), vertices(REMOVE_VERTEX, gone)]
            self._random.shuffle(parts)
            yield self.finish(*parts)

    def events(self) -> Iterator[Batch]:
        """So many edges at one hub that it is split. Then most of them go, or the hub does."""
        while True:
            for kind, hub in ((RATES, HUBS[2]), (FOLLOWS, HUBS[0])):
                rush = self.triples(kind, 20_000)
                rush[:, 0], rush[:, 1] = self._random.choice(CROWD["user"][2:], len(rush)), hub
                yield self.finish(edges(ADD, rush))
                if self._random.random() < 0.6:
                    yield self.finish(edges(REMOVE, rush[1500:]))
                else:
                    removal = vertices(REMOVE_VERTEX, np.array([hub]))
                    yield self.finish(removal, edges(ADD, rush[:1500]))
                yield from (self.finish(self.features(HUBS)) for _ in range(12))

    def trifle(self) -> Batch:
        return self.finish(self.features(self._random.integers(CHANGING, size=1)))


def _twins(triples: np.ndarray) -> np.ndarray:
    """The same ends, with attributes that differ by one bit."""
    has_twin = (triples[:, 2] < CODES[DESCRIBES][0]) & (triples[:, 0] != triples[:, 1])
    return np.asarray(triples[has_twin] ^ [0, 0, 1])


def _bits(attributes: Any) -> bytes:
    return b"" if attributes is None else np.asarray(attributes, np.float32).tobytes()
