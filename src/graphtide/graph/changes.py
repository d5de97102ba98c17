"""What applying records did to a partition, as the layers need to know it."""

from itertools import pairwise
from typing import NamedTuple

import numpy as np

from graphtide.protocol.arrays import Bools, Int64s

_WORKER_SHIFT = 32
_HOME_MASK = (1 << _WORKER_SHIFT) - 1


class Arcs(NamedTuple):
    """Copies of arcs, negative where they are removed. A key packs a mirror number and a tag."""

    homes: Int64s
    keys: Int64s
    copies: Int64s

    def select(self, which: Bools) -> "Arcs":
        """Only the arcs flagged in `which`."""
        if which.all():
            return self
        chosen = np.flatnonzero(which)
        return Arcs(self.homes[chosen], self.keys[chosen], self.copies[chosen])


class Changes:
    """They add up, over any number of calls that change the partition.

    An *introduction* is a row that one worker must be sent, changed or not, since it may lack it.
    """

    def __init__(self) -> None:
        none = np.zeros(0, np.int64)
        self.arcs: list[Arcs] = []
        self.featured: Int64s = none  # homes whose features changed
        self.reshaped: Int64s = none  # homes that were promoted or demoted, or hubs that resized
        self._introduced = [none]

    @property
    def arc_count(self) -> int:
        """How many entries `arcs` has in all."""
        return sum(len(some.homes) for some in self.arcs)

    def introduce(self, homes: Int64s, workers: Int64s | int) -> None:
        """Note that these workers may lack these homes' rows. The two are broadcast."""
        self._introduced.append((workers << _WORKER_SHIFT | homes).ravel())

    def only_introductions(self, in_use: Bools) -> "Changes":
        """New changes, with nothing but the introductions of the homes that are flagged."""
        pairs, kept = np.concatenate(self._introduced), Changes()
        kept._introduced = [pairs[in_use[pairs & _HOME_MASK]]]
        return kept

    def introductions(self, sent_anyway: Bools, workers: int) -> list[Int64s]:
        """For each worker, the homes to introduce, except those flagged. Empty if there is none."""
        pairs = np.concatenate(self._introduced)
        if not (pairs := np.unique(pairs[~sent_anyway[pairs & _HOME_MASK]])).size:
            return []
        bounds = np.searchsorted(pairs >> _WORKER_SHIFT, np.arange(workers + 1)).tolist()
        homes = pairs & _HOME_MASK
        return [homes[first:stop] for first, stop in pairwise(bounds)]
