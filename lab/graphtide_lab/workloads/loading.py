"""The loaded graph as a loader takes it without files: made from its seed, a chunk at a time."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial

import numpy as np

from graphtide import Op
from graphtide.graph.loading import GraphSource, load
from graphtide.graph.partition import Partition
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.updates import Batch
from graphtide_lab.workloads.marketplace import START, Marketplace, Purpose
from graphtide_lab.workloads.numbering import find_turns

EDGES_AT_ONCE = 250_000

_EDGES_FOR_A_VERTEX = 2  # in the size of a chunk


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

    @property
    def source(self) -> GraphSource:
        market, parts = self.market, -(-self.market.vertices * _EDGES_FOR_A_VERTEX // EDGES_AT_ONCE)
        return GraphSource(
            [partial(self._vertices, market.vertices, part, parts) for part in range(parts)],
            [
                partial(self._edges, market.edge_count, part, self.count)
                for part in range(self.count)
            ],
        )

    def fill(self, graph: Partition, progress: Callable[[float], None]) -> None:
        """For the `Start` of a lone worker."""
        graph.reserve(self.market.vertices)  # as a snapshot tells it
        load(graph, self.source, progress)

    def _vertices(self, *part: int) -> Iterator[Batch]:
        ids = self.market.ids(self._part_of(*part))
        ops, features = np.full(len(ids), Op.SET_FEATURES, np.uint8), self.market.features_from(ids)
        yield Batch(
            ops, ids, 0 * ids, 0 * ops, features.ravel() if self.market.edge_types else features
        )

    def _edges(self, *part: int) -> Iterator[Batch]:
        market = self.market
        edges = market.numbered_edges(self._part_of(*part))
        ops = np.full(len(edges.kinds), Op.ADD_EDGE, np.uint8)
        no_features = np.zeros(0 if market.edge_types else (0, market.width), np.float32)
        batch = Batch(
            ops, market.ids(edges.buyers), market.ids(edges.listings), edges.kinds, no_features
        )
        if market.has_times:
            batch = batch._replace(time=(START + market.times(edges)).view(np.int64))
        yield (
            batch._replace(attributes=market.attributes(edges).ravel())
            if market.attribute_width
            else batch
        )

    def _part_of(self, total: int, part: int, parts: int) -> Int64s:
        first, end = total * part // parts, total * (part + 1) // parts
        numbers = np.empty(end - first, np.int64)
        salt = int(self.market.random(Purpose.FILE_ORDER).integers(1 << 62))
        find_turns(total, salt, (0, total), first, numbers)
        return numbers
