"""The plain oracle: any graph and model, as plainly as possible.

It keeps nothing but the edges and the features, and computes each embedding from scratch in float64
by the forward pass that exports are checked with. None of that is the engine's code. It suits
graphs of up to some hundred thousand edges, and `sampling_oracle` is for larger ones.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from graphtide.model import program as ops
from graphtide.protocol.arrays import Bools, Float64s
from graphtide.pyg.reference import PLAIN_MAGNITUDE, TOLERANCE, embeddings
from graphtide_lab.checkers.oracle.latest_arcs import counted_arcs, rule_of
from graphtide_lab.checkers.oracle.multigraph import Multigraph
from graphtide_lab.checkers.oracle.older_models import as_program

_NEIGHBOURS = ops.Relation(None, "both")
_LARGEST_WITHIN_TWO_HOPS = ops.Program(
    (
        ops.Features(0),
        ops.Aggregate(_NEIGHBOURS, 0, "max"),
        ops.Combine(0, 1, "max"),
        ops.Aggregate(_NEIGHBOURS, 2, "max"),
        ops.Combine(2, 3, "max"),
    ),
    outputs=(4,),
    width=1,
)


class Reference(NamedTuple):
    """The right embeddings of some vertices, and how far an answer may be from each."""

    embeddings: Float64s  # [n, output width]
    tolerances: Float64s  # [n]

    def wrong(self, answers: ArrayLike) -> Bools:
        """Which of the answers, [n, output width], are out of tolerance. NaN is."""
        errors = np.abs(np.asarray(answers, np.float64) - self.embeddings)
        return np.asarray(~(errors <= self.tolerances[:, None]).all(axis=1))


class Oracle(Multigraph):
    """A multigraph, and the embeddings that follow from it.

    `model` is a program, or a file of an older architecture. Say `stand_in` if it is the stand-in,
    for which the promised tolerance is tighter.
    """

    def __init__(self, model: ops.Program | bytes, stand_in: bool = False) -> None:
        super().__init__(as_program(model) if isinstance(model, bytes) else model)
        self._stand_in = stand_in

    def embeddings(self, ids: ArrayLike) -> Float64s:
        """The embeddings, float64 [n, output width], of the ids, int64 [n]."""
        return self.reference(ids).embeddings

    def reference(self, ids: ArrayLike) -> Reference:
        """With the promised tolerance for each. Narrow types' embeddings are padded with zeros."""
        program, copies = self.program, list(self.stored)
        widest = max([program.attribute_width, *(t.attribute_width for t in program.edge_types)])
        attributes = np.zeros((len(copies), widest))
        for place, copy in enumerate(copies if widest else ()):
            attributes[place, : len(copy.attributes)] = copy.attributes
        edges = np.array([copy[:3] for copy in copies], np.int64)
        has_latest = any(rule.latest for rule in program.keep)
        counted = counted_arcs(copies, rule_of(program)) if has_latest else None
        rows, tolerances = embeddings(program, self.features, edges, attributes, ids, counted)
        if self._stand_in and (tolerances > TOLERANCE).any():
            sizes = {vertex: [max(map(abs, row))] for vertex, row in self.features.items()}
            largest, _ = embeddings(_LARGEST_WITHIN_TWO_HOPS, sizes, edges, None, ids, counted)
            tolerances[largest[:, 0] <= PLAIN_MAGNITUDE] = TOLERANCE
        return Reference(rows, tolerances)
