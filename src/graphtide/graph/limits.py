"""The sizes that a partition cannot exceed, however much memory it has."""

import numpy as np

from graphtide.graph.blocks import MOST_REPEATS
from graphtide.graph.entries import MAX_COPIES
from graphtide.graph.image import Image

MAX_NEIGHBOURS = 400_000_000  # cells of one list. A few copies of an edge take one each
MAX_DEGREE = 1 << 32  # beyond which sums may not be exact


def require_room(image: Image) -> None:
    """Raises `MemoryError` unless a worker could restore it."""
    starts = image.lengths.cumsum() - image.lengths
    for vertex in np.flatnonzero(image.lengths * MOST_REPEATS > MAX_NEIGHBOURS):
        copies = image.entries[starts[vertex] :][: image.lengths[vertex]] & MAX_COPIES
        if np.minimum(copies, MOST_REPEATS).sum() > MAX_NEIGHBOURS:
            raise MemoryError(
                f"a vertex has over {MAX_NEIGHBOURS:,} edges on one worker: use more workers"
            )
