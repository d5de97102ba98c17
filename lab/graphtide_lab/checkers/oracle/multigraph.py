"""The plain oracle's graph: two dictionaries, changed one update at a time."""

from collections import Counter

import numpy as np

from graphtide.model.program import Program
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.updates import Batch, Op, Updates
from graphtide_lab.checkers.oracle.stored_edges import NOT_GIVEN, Edge, Numbers, StoredEdges


class Multigraph:
    """Ids are the engine's. A graph without types has one width of each sort for all."""

    def __init__(self, program: Program) -> None:
        self.stored = StoredEdges(self._within, self._is_undirected)
        self.features: dict[int, Numbers] = {}
        self.program = program

    @property
    def edges(self) -> Counter[Edge]:
        """How many copies are stored of each src, dst and kind."""
        return Counter(copy[:3] for copy in self.stored)

    def apply(self, updates: Batch | Updates, clock: int = 0) -> None:
        """Apply valid updates, in order. `clock` is that at their position, in milliseconds.

        A graph with types or attributes takes only batches.
        """
        batch = updates if isinstance(updates, Batch) else _as_batch(updates)
        self.stored.advance_clock(clock)
        times = batch.time.tolist() or [NOT_GIVEN] * len(batch.op)
        features, attributes = (
            iter(batch.features.ravel().tolist()),
            iter(batch.attributes.tolist()),
        )
        columns = (column.tolist() for column in batch[:4])
        for op, src, dst, kind, time in zip(*columns, times, strict=True):
            if op == Op.SET_FEATURES:
                self.features[src] = tuple(next(features) for _ in range(self._width(src)))
            elif op == Op.REMOVE_VERTEX:
                self.features.pop(src, None)
                self.stored.remove_vertex(src)
            else:
                width = self._attribute_width(kind) * (op != Op.CLEAR_EDGES)
                given = tuple(next(attributes) for _ in range(width))
                self.stored.apply(op, (src, dst, kind), given, time)

    def _within(self, kind: int) -> int:
        keep = self.program.keep
        return keep[kind if self.program.edge_types else 0].within_ms if keep else 0

    def _is_undirected(self, kind: int) -> bool:
        types = self.program.edge_types
        return (
            types[kind].is_undirected
            if types
            else ("edges", "undirected") in self.program.conventions
        )

    def _width(self, vertex: int) -> int:
        types = self.program.vertex_types
        return types[vertex >> TYPE_SHIFT].width if types else self.program.width

    def _attribute_width(self, kind: int) -> int:
        types = self.program.edge_types
        return types[kind].attribute_width if types else self.program.attribute_width


def _as_batch(updates: Updates) -> Batch:
    """Without the client's own `check`, so that this is judged too."""
    op, src = np.asarray(updates.op), np.asarray(updates.src)
    dst, kind = (np.asarray(0 * op if x is None else x) for x in (updates.dst, updates.kind))
    is_set = op == Op.SET_FEATURES
    features = np.asarray(updates.features)[is_set] if is_set.any() else np.zeros(0)
    given = np.array("NaT" if updates.time is None else updates.time, "datetime64[ms]")
    times = np.broadcast_to(given.view(np.int64), len(op))
    return Batch(op, src, dst, kind, features.astype(np.float32), time=times)
