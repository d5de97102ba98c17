"""The sampling oracle: the plain one's answers for a marketplace, for only the rows asked for.

It too keeps only edges and features, computes from scratch in float64, and has none of the engine's
code. It knows nothing of how the workloads choose their updates. The stand-in is computed by the
loops of `sage`, and any other model by the plain oracle's forward pass, in `programs`.
A graph that is too large to hold is taken a chunk at a time, by `sliced`.
"""

import numpy as np

from graphtide.model.program import Program
from graphtide.protocol.arrays import Float64s, Int32s
from graphtide.pyg.reference import TOLERANCE
from graphtide_lab.checkers.oracle import Reference
from graphtide_lab.checkers.oracle.older_models import Sage
from graphtide_lab.checkers.sampling_oracle import sage
from graphtide_lab.checkers.sampling_oracle.held_graph import HeldGraph, LatestArcs
from graphtide_lab.checkers.sampling_oracle.programs import ProgramInPieces
from graphtide_lab.workloads.marketplace import Marketplace


class SamplingOracle(HeldGraph):
    """The marketplace says which id and type a vertex has, and which attributes an edge."""

    def __init__(self, model: Sage | Program, market: Marketplace, numbers: int) -> None:
        super().__init__(numbers, market.width, market.has_times)
        self.model, self._market = model, market

    def reference(self, numbers: Int32s) -> Reference:
        """Of these vertices. The stand-in's tolerance is flat, as the features are small."""
        if isinstance(self.model, Program):
            return ProgramInPieces(self.model, self._market, self).reference(numbers)
        return Reference(self._embed(self.model, numbers), np.full(len(numbers), TOLERANCE))

    def _embed(self, model: Sage, numbers: Int32s) -> Float64s:
        layers, latest = sage.layers_of(model), model.keep[0].latest if model.keep else 0
        if not latest:
            return sage.embed_whole(layers, self, numbers)
        arcs = LatestArcs(self, self._market.ids(np.arange(len(self.features))), latest)
        return sage.embed_by_arcs(
            layers, self.features, numbers, lambda some: sage.single_arcs(*arcs.into(some))
        ).embeddings
