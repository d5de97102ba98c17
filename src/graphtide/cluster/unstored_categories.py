"""Whether a rollout's folder has the categories that were last written, where those are not stored.

A vertex's row is replaced only by a row of the same category, as the two models' files list them.
So is a vertex's own row, if either file says that these columns are no category's.
In any other case nothing says whether the cluster or the folder is the newer.
See journal/bugs/rollout_puts_a_category_back_if_x_is_not_stored.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import numpy as np

from graphtide.model.categories import row_digests
from graphtide.model.program import Categories
from graphtide.protocol.arrays import Bools, Float32s


class UnstoredCategories:
    """For the columns that one category chooses. The lists of both models may be for any others."""

    def __init__(
        self, place: tuple[int, int, int], old: Sequence[Categories], new: Sequence[Categories]
    ) -> None:
        self._columns = slice(*place[1:])
        self._old, self._new = (_by_row(place, lists) for lists in (old, new))
        self.are_listed = bool(self._old and self._new)
        self._are_ids = any(each.place == place and not len(each.digests) for each in (*old, *new))

    def may_differ(self, stored: Float32s, given: Float32s) -> Bools:
        """Flags the vertices whose category the given row might change. Zeros are no category's."""
        if self._are_ids:
            return np.zeros(len(stored), np.bool_)
        stored, given = stored[:, self._columns], given[:, self._columns]
        flags: Bools = stored.any(axis=1) & (stored != given).any(axis=1)
        pairs = zip(*(row_digests(rows[flags]).tolist() for rows in (stored, given)), strict=True)
        flags[flags] = [
            self._old.get(old, set()).isdisjoint(self._new.get(new, set())) for old, new in pairs
        ]
        return flags


def _by_row(place: tuple[int, int, int], lists: Iterable[Categories]) -> dict[float, set[float]]:
    """Several categories may have one row, as bags in another order do."""
    found = defaultdict(set)
    for each in lists:
        for category, row in each.digests.tolist() if each.place == place else ():
            found[row].add(category)
    return found
