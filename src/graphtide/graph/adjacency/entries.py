"""An arc as everything outside the lists knows it: in snapshots, in scans, and when it is changed.

    entry  | number: 31 | tag: 10 | copies: 22 |       key = number and tag

The number is that of the vertex which the arc comes from, and `graphtide.graph.records` has the
tag. A key's copies may be spread over several entries.

Where edges have *attributes*, each entry has a row of them, which all its copies share. They are
finite, and no zero among them is negative, so equal attributes have equal bits. Where edges have
times, each row ends in two more numbers, which `graphtide.graph.retention.times` reads.
"""

from typing import NamedTuple

import numpy as np

from graphtide.kernels.compiling import inline
from graphtide.kernels.lanes import number_at
from graphtide.protocol.arrays import Float32s

TAG_BITS = 10
COPY_BITS = 22
MAX_COPIES = (1 << COPY_BITS) - 1
NUMBER_SHIFT = TAG_BITS + COPY_BITS


class Arc(NamedTuple):
    """What an entry counts copies of."""

    key: int
    attributes: int  # their address


@inline
def copy_attributes(source: int, target: Float32s, row: int) -> None:
    """Set `target[row]` to the attributes at an address. Without attributes it does nothing."""
    for column in range(target.shape[1]):
        target[row, column] = number_at(source, column, np.float32(0))
