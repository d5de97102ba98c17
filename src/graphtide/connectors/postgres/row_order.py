"""What a series of changes needs the tables to have held before it. No I/O.

Sums have no order. To them, deleting a row and inserting it again is nothing, even if that row
came and went with a migration. The graph would find no edge to remove, and then add one.
"""

from array import array

import numpy as np


class RowOrder:
    """Of one table. A row is given by its checksum."""

    def __init__(self) -> None:
        self._rows, self._steps = array("Q"), array("b")

    def add(self, old: int, new: int) -> None:
        """One change. 0 stands for no row."""
        for row, step in (old, -1), (new, 1):
            if row and old != new:
                self._rows.append(row)
                self._steps.append(step)

    def needed(self) -> dict[int, int]:
        """How many copies of each row there must have been, if that is more than it lost in all."""
        order = np.argsort(self._rows, kind="stable")
        rows, starts = np.unique(np.array(self._rows)[order], return_index=True)
        steps = np.array(self._steps, np.int64)[order]
        sums = steps.cumsum()
        lowest = np.minimum.reduceat(sums, starts) - (sums - steps)[starts]
        has_returned = lowest < np.add.reduceat(steps, starts).clip(max=0)
        return dict(zip(rows[has_returned].tolist(), (-lowest[has_returned]).tolist(), strict=True))
