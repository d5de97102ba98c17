"""Whether the cluster and a rollout's folder agree on a table that no model's file describes.

A file from 0.8.0 or earlier does not say whether a category beside x chooses a table's rows. The
cluster has the old rows and the folder the new, so they disagree if other vertices share rows in
one than in the other. See journal/bugs/rollout_of_old_files_undoes_a_category_beside_x.md.
"""

import numpy as np
import xxhash

from graphtide.protocol.arrays import Float32s, Int64s

_SIDES = ("stored", "given")
_VERTEX = np.dtype([*((side, np.uint64) for side in _SIDES), ("id", np.int64)])


class SharedRows:
    """For the columns of one table."""

    def __init__(self, columns: slice) -> None:
        self._columns = columns
        self._vertices = [np.empty(0, _VERTEX)]
        self._is_a_category = False  # and not an id, which gives each vertex a row of its own

    def note(self, ids: Int64s, stored: Float32s, given: Float32s) -> None:
        """Zeros are no category's row."""
        stored, given = stored[:, self._columns], given[:, self._columns]
        have_rows = stored.any(axis=1) & given.any(axis=1)
        found = np.empty(have_rows.sum(), _VERTEX)
        found["id"] = ids[have_rows]
        for side, rows in zip(_SIDES, (stored, given), strict=True):
            without_minus_zero = np.ascontiguousarray(rows[have_rows] + np.float32(0))
            found[side] = [xxhash.xxh3_64_intdigest(row.data) for row in without_minus_zero]
        self._vertices.append(found)

    def disagreement(self) -> list[int]:
        """Two of the vertices so far that share a row on only one side, or none."""
        vertices = np.unique(np.concatenate(self._vertices))  # a save may have been repeated
        self._is_a_category |= len(np.unique(vertices["given"])) < len(vertices)
        vertices = vertices[np.unique(vertices[list(_SIDES)], return_index=True)[1]]
        self._vertices = [vertices]  # one for each pair of rows
        for side in _SIDES if self._is_a_category else ():
            in_order = vertices[np.argsort(vertices[side])]
            if len(alike := np.flatnonzero(in_order[side][1:] == in_order[side][:-1])):
                return sorted(in_order["id"][alike[0] : alike[0] + 2].tolist())
        return []
