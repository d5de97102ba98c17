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
from graphtide_lab.checkers.oracle import Reference

Numbers = tuple[float, ...]


class Multigraph:
    """Ids are the engine's. A graph without types has one width of each sort for all."""

    def __init__(self, program: Program) -> None:
        self.edges: Counter[tuple[int, int, int, Numbers]] = Counter()  # with kind and attributes
        self.features: dict[int, Numbers] = {}
        self.program = program

    def apply(self, batch: Batch) -> None:
        """Apply a batch's updates, in order."""
        features, attributes = (
            iter(batch.features.ravel().tolist()),
            iter(batch.attributes.tolist()),
        )
        for op, src, dst, kind in zip(*(column.tolist() for column in batch[:4]), strict=True):
            if op == Op.SET_FEATURES:
                self.features[src] = tuple(next(features) for _ in range(self._width(src)))
            elif op == Op.REMOVE_VERTEX:
                self.features.pop(src, None)
                self.edges = Counter({e: n for e, n in self.edges.items() if src not in e[:2]})
            else:
                given = tuple(next(attributes) for _ in range(self._attribute_width(kind)))
                is_missing = op == Op.REMOVE_EDGE and (src, dst, kind, given) not in self.edges
                if is_missing and self._is_undirected(kind):
                    src, dst = dst, src
                self._change((src, dst, kind, given), 1 if op == Op.ADD_EDGE else -1)

    def _change(self, edge: tuple[int, int, int, Numbers], copies: int) -> None:
        self.edges[edge] += copies
        if self.edges[edge] <= 0:
            del self.edges[edge]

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
        program, copies = self.program, list(self.edges.elements())
        widest = max([program.attribute_width, *(t.attribute_width for t in program.edge_types)])
        attributes = np.zeros((len(copies), widest))
        for row, (*_, given) in zip(attributes, copies, strict=True):
            row[: len(given)] = given
        edges = np.array([copy[:3] for copy in copies], np.int64)
        return Reference(*embeddings(program, self.features, edges, attributes, ids))
