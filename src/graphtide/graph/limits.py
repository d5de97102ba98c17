"""The sizes that a partition cannot exceed, however much memory it has."""

import numpy as np

from graphtide.graph.blocks import NUMBER_SHIFT
from graphtide.graph.image import Image
from graphtide.graph.lists import MAX_POOL_CELLS
from graphtide.graph.vertex_cut import are_among
from graphtide.protocol.arrays import Int64s

MAX_VERTICES = 1 << (63 - NUMBER_SHIFT)  # mirrors included
MAX_NEIGHBOURS = 100_000_000  # entries of one list
MAX_DEGREE = 1 << 32  # beyond which sums may not be exact
# Of a worker, with its mirrors'. An arc takes about 1.5 cells, and twice that with its reserve.
PLANNED_ARCS = 650_000_000

_MOST_CELLS_FOR_AN_ENTRY = 6
_MOST_LOADED = 0.95  # of the pool, as for writes


def require_room(image: Image) -> None:
    """Raises `MemoryError` unless a worker could restore it, and then apply any removals."""
    if image.lengths.max(initial=0) > MAX_NEIGHBOURS:
        raise MemoryError(
            f"a vertex has over {MAX_NEIGHBOURS:,} distinct edges on one worker: use more workers"
        )
    most = _MOST_LOADED * MAX_POOL_CELLS
    if 2 * len(image.entries) * _MOST_CELLS_FOR_AN_ENTRY <= most:
        return
    of_mirrors = np.bincount(image.entries >> NUMBER_SHIFT, minlength=len(image.neighbour_ids))
    of_mirrors[are_among(image.neighbour_ids, image.vertex_ids)] = 0
    if (cells := _cells_for(image.lengths) + _cells_for(of_mirrors)) > most:
        raise MemoryError(
            f"a partition's edges need {cells / most:.1f} times the room that a worker has for "
            "them, however much memory it has: use more workers"
        )


def _cells_for(lengths: Int64s) -> int:
    """With the reserve: a second block for a short list, and a hub's links or smaller table."""
    lengths = lengths[lengths > 0]
    with_holes = np.where(lengths > 64, lengths + lengths // 3 + 1, lengths)
    return 2 * int((1 << np.ceil(np.log2(with_holes)).astype(np.int64)).sum())
