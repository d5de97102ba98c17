"""Updates as the benchmark makes and replays them: with vertices by number."""

from collections.abc import Sequence
from itertools import pairwise, starmap
from typing import NamedTuple

import numpy as np

from graphtide import Op, Updates
from graphtide.protocol.arrays import Bytes, Float32s, Int32s, Int64s
from graphtide_lab.workloads.marketplace import START, Edges, Marketplace

_NO_FEATURES = np.zeros((0, 0), np.float32)


class Changes(NamedTuple):
    """Equal-length columns, but for `features`, which has a row for each op 2, in order."""

    op: Bytes
    src: Int32s
    dst: Int32s
    kind: Bytes
    features: Float32s

    def as_updates(self, market: Marketplace, time_ms: Int64s | int = 0) -> Updates:
        """The same updates as the client takes them, so long after the stream's start."""
        features = times = None
        if market.has_times:
            times = np.where(
                self.op == Op.ADD_EDGE.value, START + time_ms, np.datetime64("NaT", "ms")
            )
        if len(self.features):
            features = np.zeros((len(self.op), market.width), np.float32)
            features[self.op == Op.SET_FEATURES.value] = self.features
        edges = Edges(self.src, self.dst, self.kind)
        return Updates(
            *(self.op, market.own_ids(self.src), market.own_ids(self.dst), self.kind, features),
            attributes=market.attributes(edges) if market.attribute_width else None,
            type=market.types(self.src) if market.edge_types else None,
            time=times,
        )


def edge_changes(op: Op, edges: Edges) -> Changes:
    """Add, or remove, each of the edges."""
    return Changes(np.full(len(edges.kinds), op, np.uint8), *edges, _NO_FEATURES)


def vertex_changes(op: Op, vertices: Int32s, features: Float32s = _NO_FEATURES) -> Changes:
    """Set the features of each of the vertices, or remove each."""
    count = len(vertices)
    ops, kinds = np.full(count, op, np.uint8), np.zeros(count, np.uint8)
    return Changes(ops, vertices, vertices, kinds, features)


_NO_CHANGES = vertex_changes(Op.REMOVE_VERTEX, np.zeros(0, np.int32))


def concatenate(parts: Sequence[Changes]) -> Changes:
    """The parts, if any, one after the other."""
    ops, sources, targets, kinds, features = zip(_NO_CHANGES, *parts, strict=True)
    return Changes(
        np.concatenate(ops),
        np.concatenate(sources),
        np.concatenate(targets),
        np.concatenate(kinds),
        np.concatenate([rows for rows in features if len(rows)] or [_NO_FEATURES]),
    )


def last_features(changes: Changes, width: int) -> tuple[Int32s, Float32s]:
    """The vertices whose features these updates set or remove, in rising order, and the outcome."""
    rows = np.flatnonzero(changes.op >= Op.SET_FEATURES)
    features = np.zeros((len(rows), width), np.float32)
    features[changes.op[rows] == Op.SET_FEATURES] = changes.features.reshape(-1, width)
    vertices, latest = np.unique(changes.src[rows][::-1], return_index=True)
    return vertices, features[::-1][latest]


def select(changes: Changes, rows: Int64s) -> Changes:
    """These of the updates, in this order."""
    op, src, dst, kind, features = changes
    has_features = op == Op.SET_FEATURES
    feature_rows = has_features.cumsum(dtype=np.int32)[rows[has_features[rows]]] - 1
    return Changes(op[rows], src[rows], dst[rows], kind[rows], features[feature_rows])


def split(changes: Changes, count: int) -> list[Changes]:
    """Views of so many runs of the updates, of equal length or nearly."""
    op, src, dst, kind, features = changes
    rows = np.arange(count + 1) * len(changes.op) // count
    feature_rows = np.flatnonzero(changes.op == Op.SET_FEATURES.value).searchsorted(rows)
    return [
        Changes(op[some], src[some], dst[some], kind[some], features[of_features])
        for some, of_features in zip(
            starmap(slice, pairwise(rows.tolist())),
            starmap(slice, pairwise(feature_rows.tolist())),
            strict=True,
        )
    ]


def shuffle(changes: Changes, random: np.random.Generator) -> Changes:
    """The same updates in a random order."""
    return select(changes, random.permutation(len(changes.op)))
