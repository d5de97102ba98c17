"""The new rows of a table that a category in x chooses from, for the x that a rollout keeps.

The folder has each vertex's row for its category in the training. If another category has been
written since, the right row is that of any vertex which has that category in the folder.
"""

from collections.abc import Callable, Iterable

import numpy as np

from graphtide.protocol.arrays import Bools, Float32s
from graphtide.protocol.conventions import TableLookup


class ChosenRows:
    """`read_folder` gives all of the type's features in the folder, some vertices at a time."""

    def __init__(self, lookup: TableLookup, read_folder: Callable[[], Iterable[Float32s]]) -> None:
        self.by, self.table = list(lookup.by), slice(lookup.start, lookup.stop)
        self._read_folder = read_folder
        self._rows: dict[bytes, Float32s | None] = {}  # by category; None if the folder lacks it

    def choose(self, stored: Float32s, given: Float32s) -> Bools:
        """Put the rows of the stored categories in `given`. Flags the vertices that have none.

        A vertex without features has no category, and zeros fit any training.
        """
        lack_rows = np.zeros(len(stored), np.bool_)
        have_changed = (stored[:, self.by] != given[:, self.by]).any(axis=1) & stored.any(axis=1)
        categories = self._categories(stored[have_changed])
        self._find(set(categories) - self._rows.keys())
        for place, category in zip(np.flatnonzero(have_changed), categories, strict=True):
            row = self._rows[category]
            given[place, self.table] = 0 if row is None else row
            lack_rows[place] = row is None and stored[place, self.table].any()
        return lack_rows

    def _find(self, wanted: set[bytes]) -> None:
        batches = iter(self._read_folder())
        while wanted and (features := next(batches, None)) is not None:
            features = features[features[:, self.table].any(axis=1)]  # a backup's may be unset
            places = {each: place for place, each in enumerate(self._categories(features))}
            if len(np.unique(features[:, self.table], axis=0)) > len(places):
                break  # more than x chooses the row, so another vertex's would be wrong
            for category in wanted & places.keys():
                self._rows[category] = features[places[category], self.table].copy()
                wanted.remove(category)
        self._rows |= dict.fromkeys(wanted)

    def _categories(self, features: Float32s) -> list[bytes]:
        return [each.tobytes() for each in features[:, self.by] + np.float32(0)]  # no -0
