"""What applying records did to a partition, as the layers need to know it."""

import numpy as np

from graphtide.graph.columns import distinct
from graphtide.graph.lists import Arcs
from graphtide.protocol.arrays import Int64s

WORKER_BITS = 16


class Changes:
    """They add up, over any number of calls that change the partition.

    An *introduction* is a row that one worker must be sent, changed or not, since it may lack it.
    """

    def __init__(self) -> None:
        none = np.zeros(0, np.int64)
        self.arcs: list[Arcs] = []
        self.introduced = [none]  # vertex << WORKER_BITS | worker
        # `Partition.classify` sets these two.
        self.touched: Int64s = none  # the vertices whose lists changed
        self.rehashed: Int64s = none  # those of them that became hubs, or whose table was resized

    @property
    def arc_count(self) -> int:
        """How many entries `arcs` has in all."""
        return sum(len(some.copies) for some in self.arcs)

    def introduce(self, vertices: Int64s, workers: Int64s | int) -> None:
        """Note that these workers may lack these vertices' rows. The two are broadcast."""
        self.introduced.append((vertices << WORKER_BITS | workers).ravel())

    def introductions(self) -> tuple[Int64s, Int64s]:
        """The distinct pairs of a vertex and a worker, in order."""
        if len(self.introduced) > 1:
            self.introduced = [distinct(np.concatenate(self.introduced))]
        return self.introduced[0] >> WORKER_BITS, self.introduced[0] & (1 << WORKER_BITS) - 1
