"""Tampering with the deltas that wait in a worker's queues."""

import numpy as np

from graphtide.dataflow.operators.delta_queues import FIELD_MASK, PUSHED, SLOT_SHIFT
from graphtide.graph.adjacency.entries import MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.number_sets import is_member
from graphtide.kernels.compiling import uncompiled


class Queued:
    """The deltas for hubs that `Deltas._apply` was given, in order."""

    def __init__(self, targets, queues):
        spans = queues.starts[:, [0, queues.owners >> bool(targets.cached)]]
        self._words = queues.words
        self._places = np.concatenate([np.arange(*each, queues.width) for each in spans])
        self.slots = queues.words[self._places] >> SLOT_SHIFT & FIELD_MASK
        self.senders = queues.words[self._places + 1] >> NUMBER_SHIFT
        self.are_pushes = queues.words[self._places] & PUSHED == PUSHED
        self.are_taken = ~uncompiled(is_member)(targets.hubs.marks.scanned, self.slots)

    def repeat(self, victim, times):
        """Have one of them applied so many times, by changing the copies of its arc."""
        at = self._places[victim] + 1
        self._words[at] += (times - 1) * (self._words[at] & MAX_COPIES)
