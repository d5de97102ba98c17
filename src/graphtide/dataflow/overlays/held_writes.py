"""Small writes that share one window, while small reads see them through an overlay.

A window takes over a millisecond however little it changes, and an overlay a tenth of that. But
the overlay is laid anew for each read, and grows with the writes. See journal/holding-writes.md.
"""

import numpy as np

from graphtide.dataflow.overlays.blocks import BlockOverlay, EventBlock
from graphtide.dataflow.overlays.evaluation import Evaluator
from graphtide.dataflow.overlays.planning import Reads
from graphtide.dataflow.overlays.publication import Base
from graphtide.graph.partition import Partition
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.updates import Batch, Op, Updates, check, concatenated, stamped

ALLOWANCE = 256  # updates between two windows. Each call counts as at least one
IDS_FOR_AN_UPDATE = 4  # of a read, which count against the allowance as one update does

_MOST_ARCS = 1 << 15  # for one read, which take about as long as a window


class HeldWrites:
    """Those that a lone worker has yet to apply. Ids must be integers. One thread at a time."""

    def __init__(self, model: Model, graph: Partition) -> None:
        ids = (2 + IDS_FOR_AN_UPDATE) * ALLOWANCE
        self._blocks = BlockOverlay(model, graph, ids, _MOST_ARCS // 8)
        self._evaluator, self._width = Evaluator(model, _MOST_ARCS), model.output_width
        self._nothing = check(Updates([], []), model.schema)
        self.clear()

    def clear(self) -> None:
        """A window has applied them all."""
        self._batches, self._written_at, self._left = [self._nothing], list[int](), ALLOWANCE

    @property
    def is_window_due(self) -> bool:
        """If so, nothing more is held or read until `clear`."""
        return self._left < 0

    def add(self, batch: Batch | None, clock: int) -> None:
        """The next position: its batch, unless it only moves the clock, and the clock there."""
        self._left -= max(1, len(batch.op) if batch else 0)
        if batch and Op.REMOVE_VERTEX in batch.op.tobytes():  # which no overlay describes
            self._left = -1
        if batch and not self.is_window_due:
            self._batches.append(stamped(batch, clock))
            self._written_at += [clock] * len(batch.time)

    def read(self, base: Base, ids: Int64s, clock: int) -> Float32s | None:
        """The embeddings after all the writes, at this clock. None if a window is due instead."""
        self._left -= 1 + len(ids) // IDS_FOR_AN_UPDATE
        if self.is_window_due:
            return None
        self._batches = [concatenated(self._batches)]
        written_at, count = np.array(self._written_at, np.int64), len(ids)
        block = EventBlock(self._batches[0], written_at, 0, np.array([clock]))
        laid = self._blocks.lay(base, block, ids)
        if laid.moments and count:
            reads = Reads(laid.vertices, np.zeros(count, np.int64), np.empty(count, np.int64))
            embeddings = np.empty((count, self._width), np.float32)
            given = base, self._blocks.overlay, laid.events.features, reads, embeddings
            if self._evaluator.evaluate(*given) == count and min(reads.rows.tolist()) >= 0:
                return embeddings
        self._left = -1
        return None
