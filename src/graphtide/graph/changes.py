"""What applying records did to a partition, as the layers need to know it."""

import numpy as np

from graphtide.graph.adjacency.arcs import NO_ARCS, Arcs
from graphtide.graph.columns import distinct
from graphtide.protocol.arrays import Int64s

WORKER_BITS = 16


class Changes:
    """They add up, over any number of calls that change the partition.

    An *introduction* is a row that one worker must be sent, changed or not, since it may lack it.
    """

    def __init__(self) -> None:
        none = np.zeros(0, np.int64)
        self.introduced = [none]  # vertex << WORKER_BITS | worker
        # `Partition.classify` sets these two.
        self.touched: Int64s = none  # the vertices whose lists changed
        self.rehashed: Int64s = none  # those of them that became hubs, or whose table was resized
        # If any vertex is cached: the changes to the lists of those and of hubs, and maybe more.
        # If the graph `keeps_arcs`: all changes to the arcs that count.
        self.arcs: list[Arcs] | None = []
        self.arc_count = 0
        self._into_hubs: list[Arcs] | None = [NO_ARCS]

    @property
    def into_hubs(self) -> Arcs | None:
        """The arcs that came to hubs or went, in order and by slot; None if they were not kept."""
        if self._into_hubs is None:
            return None
        self._into_hubs = [Arcs.join(*self._into_hubs)]
        return self._into_hubs[0]

    def note_arcs(self, into_hubs: Arcs, limit: int) -> None:
        """Keep these too, unless that makes more than `limit`. Then every hub must be scanned."""
        if self._into_hubs is not None:
            self._into_hubs.append(into_hubs)
            if sum(len(some.copies) for some in self._into_hubs) > limit:
                self.forget_arcs()

    def keep_arcs(self, arcs: Arcs, limit: int) -> None:
        """Likewise for `arcs`. They must not be overwritten during the window."""
        if self.arcs is not None:
            self.arcs.append(arcs)
            self.arc_count += len(arcs.copies)
            if self.arc_count > limit:
                self.forget_arcs()

    def forget_arcs(self) -> None:
        """No delta will be applied, or all have been."""
        self._into_hubs = self.arcs = None

    def introduce(self, vertices: Int64s, workers: Int64s | int) -> None:
        """Note that these workers may lack these vertices' rows. The two are broadcast."""
        self.introduced.append((vertices << WORKER_BITS | workers).ravel())

    def introductions(self) -> tuple[Int64s, Int64s]:
        """The distinct pairs of a vertex and a worker, in order."""
        if len(self.introduced) > 1:
            self.introduced = [distinct(np.concatenate(self.introduced))]
        return self.introduced[0] >> WORKER_BITS, self.introduced[0] & (1 << WORKER_BITS) - 1
