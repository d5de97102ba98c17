"""The vertices with short lists whose aggregates one layer keeps, as it does those of hubs.

Each *cached* vertex has a slot, apart from the hubs' slots. As with hubs, a changed row must find
the cached vertices that it reaches. A short list is searched for them, and `links` lists each hub's
neighbours that are cached. Lists must be symmetric.

Only the lists of `sources` are searched. Cached vertices come and go, so in time every vertex would
be one. A search that finds nobody therefore takes its vertex out of them.

The layer chooses who is cached: see `graphtide.dataflow.operators.cache`.
"""

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs, Filter
from graphtide.graph.changes import Changes
from graphtide.graph.index import FREE, Index
from graphtide.graph.number_sets import NumberSet
from graphtide.graph.partition import Partition
from graphtide.graph.views import HUB, OWNED
from graphtide.protocol.arrays import Int64s


class CachedVertices:
    """Right from `follow` until the graph next changes. To readers, `index` is only a hint."""

    def __init__(self, graph: Partition) -> None:
        self.index = Index(graph.pool)  # from a vertex's number to its slot
        self.numbers = NumberSet()
        self.keepers = NumberSet()  # those, and the owned hubs
        self.sources = NumberSet()  # all their neighbours, and maybe others
        self.links = graph.hubs.empty_links()  # by the hub's slot
        self._linked = NumberSet()  # the cached vertices that may be in `links`
        self.reassigned: list[Int64s] = []  # slots given out or freed, until the layer clears it
        self._graph = graph

    def __len__(self) -> int:
        return len(self.index)

    @property
    def vertices(self) -> Int64s:
        """By slot, or `FREE`."""
        return self.index.ids

    def slots(self) -> Int64s:
        """Those in use. It looks at every slot."""
        return np.flatnonzero(self.vertices != FREE)

    def extend(self) -> None:
        """Make room for the vertices and hubs that the graph has now."""
        for by_vertex in (self.numbers, self.keepers, self.sources, self._linked):
            by_vertex.extend_to(len(self._graph.ids))
        self.links.extend_to(len(self._graph.hub_slots.vertices))

    def add(self, vertices: Int64s) -> Int64s:
        """Give slots to these distinct owned vertices, none of which is among the `keepers`."""
        self.numbers.add(vertices)
        self._graph.cached.add(self.numbers)
        self._connect(vertices)
        self.reassigned.append(slots := self.index.add_missing(vertices, are_distinct=True))
        return slots

    def remove(self, slots: Int64s) -> None:
        """These distinct slots may be given out again at once."""
        if len(slots) == 0:
            return
        graph, vertices = self._graph, self.vertices[slots]
        if len(linked := vertices[self._linked.has(vertices)]):
            for from_hubs in graph.lists.arcs_in_slices(linked, Filter(graph.flags, HUB, HUB)):
                self._link(from_hubs.reversed().negated())
            self._linked.remove(linked)
        self.numbers.remove(vertices)
        self.keepers.remove(vertices[~graph.hubs.owned_set.has(vertices)])
        self.index.release(slots)
        self.reassigned.append(slots)

    def compact(self) -> tuple[Int64s, Int64s]:
        """Move the vertices in the highest slots to the free ones. Returns both kinds of slots."""
        self.reassigned.extend(moves := self.index.compact())
        return moves

    def follow(self, changes: Changes) -> None:
        """After `classify`."""
        if changes.arcs is None:
            self._rebuild()
            return
        hubs = self._graph.hubs
        for arcs in changes.arcs if len(self) else ():
            self._link(hubs.note_sources(self.sources, arcs, self.numbers.members).reversed())
        if len(hubs.switched):
            self._follow_switch(hubs.switched)

    def _follow_switch(self, switched: Int64s) -> None:
        graph, are_hubs = self._graph, self._graph.flags[switched] & HUB != 0
        if self.links.copies:
            for gone in self.links.arcs_in_slices(graph.hub_slots.slots[switched].astype(np.int64)):
                self.links.change(gone.negated())
        if len(self):
            for listed in graph.lists.arcs_in_slices(switched[are_hubs]):
                self._link(listed.select(self.index.find(listed.neighbours) != 0))
        self.keepers.remove(switched)
        self.keepers.add(switched[graph.hubs.owned_set.has(switched)])
        promoted = self.index.find(switched)
        self.remove(promoted[promoted != 0])

    def _rebuild(self) -> None:
        graph, slots = self._graph, self.slots()
        self.links = graph.hubs.empty_links()
        self.remove(slots[graph.flags[self.vertices[slots]] != OWNED])
        for own, of_hubs in zip(self.keepers.members, graph.hubs.owned_set.members, strict=True):
            own[:] = of_hubs
        self._connect(self.vertices[self.slots()])

    def _connect(self, vertices: Int64s) -> None:
        self.keepers.add(vertices)
        for from_hubs in self._graph.hubs.survey(self.sources, vertices) if len(vertices) else ():
            self._link(from_hubs.reversed())

    def _link(self, into_hubs: Arcs) -> None:
        if len(into_hubs.copies):
            slots = self._graph.hub_slots.slots[into_hubs.vertices].astype(np.int64)
            self._linked.add(into_hubs.neighbours)
            self.links.change(into_hubs._replace(vertices=slots))
