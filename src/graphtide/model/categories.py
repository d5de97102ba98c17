"""What a model's file knows of categories that choose rows of a table, and are not stored.

Only its row then tells a vertex's category. So the file lists a digest of each category beside one
of its row, and two trainings' lists say whether an old row and a new one mean the same.
A row that a vertex's identity chooses needs no list.
"""

import numpy as np
import xxhash

from graphtide.protocol.arrays import Float64s, Floats, Int64s

_UNUSED_BITS = 11  # of a digest, so that a tensor of floats holds it exactly


def pair_digests(categories: Int64s, rows: Floats) -> Float64s:
    """`Categories.digests`, given some numbers for each category, and its row."""
    return np.column_stack([_digests(categories.astype("<i8")), row_digests(rows)])


def row_digests(rows: Floats) -> Float64s:
    """Of the rows as a graph stores them."""
    return _digests(rows.astype("<f4") + np.float32(0))  # no -0


def _digests(rows: Int64s | Floats) -> Float64s:
    found = (xxhash.xxh3_64_intdigest(row.tobytes()) >> _UNUSED_BITS for row in rows)
    return np.fromiter(found, np.float64, len(rows))
