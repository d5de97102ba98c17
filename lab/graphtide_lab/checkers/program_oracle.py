"""The oracle for graphs with types or attributes, and for models that are programs.

The graph is two dictionaries, changed one update at a time. The embeddings come from the float64
reference that exports are checked with, which shares no code with the engine.
"""

from collections import Counter

import numpy as np
from numpy.typing import ArrayLike

from graphtide.model.program import Program
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.updates import Batch, Op
from graphtide.pyg.reference import embeddings
from graphtide_lab.checkers.latest_arcs import counted_arcs, rule_of
from graphtide_lab.checkers.oracle import Reference
from graphtide_lab.checkers.stored_edges import NOT_GIVEN, Numbers, StoredEdges


class Multigraph:
    """Ids are the engine's. A graph without types has one width of each sort for all."""

    def __init__(self, program: Program) -> None:
        self.stored = StoredEdges(self._within, self._is_undirected)
        self.features: dict[int, Numbers] = {}
        self.program = program

    @property
    def edges(self) -> Counter[tuple[int, int, int, Numbers]]:
        """How many copies are stored of each src, dst, kind and attributes."""
        return Counter(copy[:4] for copy in self.stored)

    def apply(self, batch: Batch, clock: int = 0) -> None:
        """Apply a batch's updates, in order. `clock` is that at its position."""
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


class ProgramOracle(Multigraph):
    """A multigraph, and the embeddings that follow from it."""

    def reference(self, ids: ArrayLike) -> Reference:
        """Those of narrow types are padded with zeros."""
        program, copies = self.program, list(self.stored)
        widest = max([program.attribute_width, *(t.attribute_width for t in program.edge_types)])
        attributes = np.zeros((len(copies), widest))
        for row, copy in zip(attributes, copies, strict=True):
            row[: len(copy.attributes)] = copy.attributes
        edges = np.array([copy[:3] for copy in copies], np.int64)
        has_latest = any(rule.latest for rule in program.keep)
        counted = counted_arcs(copies, rule_of(program)) if has_latest else None
        return Reference(*embeddings(program, self.features, edges, attributes, ids, counted))
