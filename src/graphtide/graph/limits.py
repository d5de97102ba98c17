"""The sizes that a partition cannot exceed, however much memory it has."""

import numpy as np

from graphtide.graph.blocks import MOST_REPEATS
from graphtide.graph.entries import MAX_COPIES
from graphtide.protocol.arrays import Int64s

MAX_NEIGHBOURS = 400_000_000  # cells of one list. A few copies of an edge take one each
MAX_DEGREE = 1 << 32  # beyond which sums may not be exact


def require_room(lengths: Int64s, entries: Int64s) -> None:
    """Raises `MemoryError` unless a worker could hold these lists."""
    starts = lengths.cumsum() - lengths
    for vertex in np.flatnonzero(lengths * MOST_REPEATS > MAX_NEIGHBOURS):
        copies = entries[starts[vertex] :][: lengths[vertex]] & MAX_COPIES
        if np.minimum(copies, MOST_REPEATS).sum() > MAX_NEIGHBOURS:
            raise MemoryError(
                f"a vertex has over {MAX_NEIGHBOURS:,} edges on one worker: use more workers"
            )
