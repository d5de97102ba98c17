"""The loaded graph as a loader takes it without files: made from its seed, a chunk at a time."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from graphtide import Op, Updates
from graphtide.protocol.arrays import Int64s
from graphtide_lab.workloads.changes import edge_changes, vertex_changes
from graphtide_lab.workloads.marketplace import Marketplace, Purpose
from graphtide_lab.workloads.numbering import find_turns

EDGES_AT_ONCE = 500_000


@dataclass(frozen=True)
class GeneratedGraph:
    """The loader's `Chunks`. Any thread or process may make any, mostly without the GIL.

    Vertices and edges come in a random order over the whole graph. The marketplace's own chunks
    would give a loader a locality that users' files do not have.
    """

    market: Marketplace

    @property
    def count(self) -> int:
        return -(-self.market.edge_count // EDGES_AT_ONCE)

    @property
    def rows(self) -> int:
        return self.market.vertices + self.market.edge_count

    def read(self, chunk: int) -> Iterator[Updates]:
        """Some vertices' features, and then some edges."""
        market = self.market
        vertices = self._part_of(market.vertices, chunk).astype(np.int32)
        features = market.features_of(vertices)
        yield vertex_changes(Op.SET_FEATURES, vertices, features).as_updates(market)
        edges = market.numbered_edges(self._part_of(market.edge_count, chunk))
        yield edge_changes(Op.ADD_EDGE, edges).as_updates(market)

    def _part_of(self, total: int, chunk: int) -> Int64s:
        first, end = total * chunk // self.count, total * (chunk + 1) // self.count
        numbers = np.empty(end - first, np.int64)
        salt = int(self.market.random(Purpose.FILE_ORDER).integers(1 << 62))
        find_turns(total, salt, (0, total), first, numbers)
        return numbers
