"""Hubs under `Keep(latest=k)`, where a vertex's own list does not tell whom it reaches.

So `links` are by vertex here, and not by slot: each vertex lists its arcs that count at hubs. Few
have any, since a hub of any size takes only its latest. A celebrity's followers push it nothing.
"""

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.columns import Column
from graphtide.graph.hubs import Hubs
from graphtide.kernels.threads import Pool
from graphtide.protocol.arrays import Bools, Int64s


class CountedHubs(Hubs):
    """A vertex with a long stored list is one too, so that giants are found and split as ever."""

    def __init__(self, counted: Lists, stored: Lists, flags: Column, pool: Pool) -> None:
        super().__init__(counted, flags, pool, 0)
        self.links, self._stored = counted.empty_like(), stored

    def update(self, into_hubs: Arcs) -> Int64s:
        self.links.extend_to(len(self._flags.array))
        self._link_senders(into_hubs._replace(vertices=self.vertices.array[into_hubs.vertices]))
        rehashed, promoted, demoted = self._switch()
        for arcs in self._lists.arcs_in_slices(demoted) if len(demoted) else ():
            self._link_senders(arcs.negated())
        self._link_all(promoted)
        return rehashed

    def rebuild(self) -> None:
        self._switch()
        self.links = self._lists.empty_like()
        self.links.extend_to(len(self._flags.array))
        self.sources.members.bits.fill(0)
        self._link_all(self.vertices.array[np.flatnonzero(self.vertices.array)])

    def _are_long(self, vertices: Int64s) -> Bools:
        return super()._are_long(vertices) | self._stored.are_hashed(vertices)

    def _link_all(self, hubs: Int64s) -> None:
        for arcs in self._lists.arcs_in_slices(hubs) if len(hubs) else ():
            self._link_senders(arcs)

    def _link_senders(self, arcs: Arcs) -> None:
        if len(arcs.copies):
            self._change_links(arcs.reversed())
            self.sources.add(arcs.neighbours)
