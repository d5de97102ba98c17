"""Whether a rollout's folder has the categories that were last written, where those are not stored.

A vertex's row is replaced only by a row of the same category, as the two models' files list them.
So is a vertex's own row, if either file says that its identity chooses these columns.
Zeros are no category's, unless the serving table may have such a row, as `padding_idx` gives it.
In any other case nothing says whether the cluster or the folder is the newer.
See journal/declared-identities.md.
"""

from collections.abc import Sequence

import numpy as np

from graphtide.model.categories import row_digests
from graphtide.model.program import Categories
from graphtide.protocol.arrays import Bools, Float32s, Float64s


class UnstoredCategories:
    """For the columns that the `new` model's category chooses. `old` is the serving model's."""

    def __init__(self, old: Sequence[Categories], new: Categories) -> None:
        self._columns = slice(new.start, new.stop)
        same = [each for each in old if each.place == new.place]
        self.are_listed = any(each.lists_padding for each in same)
        self._is_identity = any(each.is_identity for each in (*same, new))
        self._old = _ByRow(same[0].digests if same else np.empty((0, 2)))
        self._new, self._listed = _ByRow(new.digests), set(new.digests[:, 0].tolist())
        [of_zeros] = self._old.of(np.zeros((1, new.stop - new.start), np.float32))
        self._may_have_zeros = bool(of_zeros) or not self.are_listed

    def may_differ(self, stored: Float32s, given: Float32s) -> Bools:
        """Flags the vertices whose category the given row might change."""
        if self._is_identity:
            return np.zeros(len(stored), np.bool_)
        stored, given = stored[:, self._columns], given[:, self._columns]
        flags: Bools = (stored.any(axis=1) | self._may_have_zeros) & (stored != given).any(axis=1)
        pairs = zip(self._old.of(stored[flags]), self._new.of(given[flags]), strict=True)
        flags[flags] = [not self._all_have(old, new) for old, new in pairs]
        return flags

    def _all_have(self, old: set[float], new: set[float]) -> bool:
        """The vertex may have any of the `old` categories, so none may have another row now."""
        return bool(old & new) and old & self._listed <= new


class _ByRow:
    """Several categories may have one row, as bags in another order do."""

    def __init__(self, digests: Float64s) -> None:
        self._categories, self._rows = np.ascontiguousarray(digests[digests[:, 1].argsort()].T)

    def of(self, rows: Float32s) -> list[set[float]]:
        """The categories that have each of these rows."""
        wanted = row_digests(rows)
        starts, stops = (self._rows.searchsorted(wanted, side) for side in ("left", "right"))
        return [set(self._categories[a:b].tolist()) for a, b in zip(starts, stops, strict=True)]
