"""Tampering with the deltas that wait in a worker's queues."""

import numpy as np

from graphtide.dataflow.operators.delta_queues import FIELD_MASK, PUSHED, SLOT_SHIFT
from graphtide.dataflow.operators.hub_marks import SCANNED
from graphtide.graph.adjacency.entries import NUMBER_SHIFT

RUN = 1000


class Queued:
    """The deltas that `Deltas._apply` was given, in order."""

    def __init__(self, receivers, queues, runs):
        spans = queues.starts[:runs, [0, queues.owners]]
        words = np.concatenate([queues.words[first:stop] for first, stop in spans])
        self._queues, self._items = queues, words.reshape(-1, queues.width)
        self.slots = self._items[:, 0] >> SLOT_SHIFT & FIELD_MASK
        self.senders = self._items[:, 1] >> NUMBER_SHIFT
        self.are_pushes = self._items[:, 0] & PUSHED == PUSHED
        self.are_taken = receivers.marks.by_slot[self.slots] != receivers.marks.stamp + SCANNED

    def with_one_repeated(self, victim, times):
        """The last arguments of `Deltas._apply`."""
        counts = np.where(np.arange(len(self.slots)) == victim, times, 1)
        words, size = self._items.repeat(counts, axis=0).ravel(), RUN * self._queues.width
        firsts = np.arange(0, len(words), size)
        starts = np.column_stack([firsts, np.minimum(firsts + size, len(words))])
        return self._queues._replace(words=words, starts=starts, owners=1), len(starts), len(words)
