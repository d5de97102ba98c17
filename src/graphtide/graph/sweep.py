"""How far the search for idle vertices has come. `graphtide.graph.idle` does the searching."""

from graphtide.graph.index import Index

_SWEPT_FOR_A_CHANGE = 8  # numbers, so idle vertices never come to much more than an eighth


class SweepCursor:
    """It goes round the numbers, and owes more of them the more has changed."""

    def __init__(self, index: Index) -> None:
        self._index, self._next, self._owed = index, 0, 0

    @property
    def is_due(self) -> bool:
        """Whether changes may have left vertices idle that have yet to be looked for."""
        return self._owed > 0

    def note(self, changes: int) -> None:
        """So many changes may have left vertices idle."""
        self._owed = min(len(self._index.ids), self._owed + _SWEPT_FOR_A_CHANGE * changes)

    def next_slice(self, most: int) -> slice:
        first, count = self._next, len(self._index.ids)
        stop = min(count, first + most)
        self._next, self._owed = stop % count, max(0, self._owed + first - stop)
        return slice(first, stop)
