"""The new rows of a table that a category in x chooses from, for the x that a rollout keeps.

The folder has each vertex's row for its category in the training. If another category has been
written since, the right row is that of any vertex which has that category in the folder.
"""

from collections.abc import Callable, Iterable
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Bools, Float32s
from graphtide.protocol.conventions import TableLookup


class ChosenRows:
    """`read_folder` gives all of the type's features in the folder, some vertices at a time."""

    def __init__(self, lookup: TableLookup, read_folder: Callable[[], Iterable[Float32s]]) -> None:
        self.by, self.table = list(lookup.by), slice(lookup.start, lookup.stop)
        self.is_by_x_alone, self._read_folder = lookup.is_by_x_alone, read_folder

    def choose(self, stored: Float32s, given: Float32s) -> Bools:
        """Put the rows of the stored categories in `given`. Flags the vertices that have none.

        If the folder has no row for a category, zeros stay, since they fit any training.
        """
        lack_rows: Bools = (stored[:, self.by] != given[:, self.by]).any(axis=1)
        given[lack_rows, self.table] = 0
        if self.is_by_x_alone and len(changed := np.flatnonzero(lack_rows)):
            categories, rows = self._rows
            wanted = _keys(stored[changed][:, self.by])
            starts, stops = (categories.searchsorted(wanted, side) for side in ("left", "right"))
            has_one = stops - starts == 1
            given[changed[has_one], self.table] = rows[starts[has_one]]
            lack_rows[changed[has_one]] = False
        return lack_rows & stored[:, self.table].any(axis=1)

    @cached_property
    def _rows(self) -> tuple[NDArray[np.void], Float32s]:
        """Each category in order, with its row. A backup may have several for one, or none."""
        found = []
        for features in self._read_folder():
            features = features[features[:, self.table].any(axis=1)]
            found.append(_distinct(np.hstack([features[:, self.by], features[:, self.table]])))
        pairs = _distinct(np.vstack(found))
        return _keys(pairs[:, : len(self.by)]), pairs[:, len(self.by) :]


def _distinct(rows: Float32s) -> Float32s:
    """In the order of their keys."""
    return rows[np.unique(_keys(rows), return_index=True)[1]]


def _keys(rows: Float32s) -> NDArray[np.void]:
    numbers = np.ascontiguousarray(rows + np.float32(0))  # no -0
    return numbers.view(f"V{numbers.itemsize * numbers.shape[1]}").ravel()
