"""What a stream of additions has really cost a worker's memory, lately. No I/O.

At its worst an addition costs a hundred times what it usually does. If that price alone gave the
room, a nearly full worker could have only a few milliseconds' writes under way.
See journal/room-at-the-measured-price.md.
"""

from collections import deque
from typing import NamedTuple

REMEMBERED = 12  # measurements, which near the limit are those of 3 s
GROWTH = 4  # how many times more additions than those it has seen are expected to cost the same
MARGIN = 2.0
LEAST_BYTES = 16  # two arcs and their copies. Removals may hide that, and then stop


class _Totals(NamedTuple):
    additions: int
    stored_bytes: int


class AdditionCost:
    def __init__(self) -> None:
        self._totals: deque[_Totals] = deque(maxlen=REMEMBERED)

    def note(self, additions: int, stored_bytes: int) -> None:
        """So many have ever been applied, and the graph now takes so much."""
        self._totals.append(_Totals(additions, stored_bytes))

    def likely_to_fit(self, spare_bytes: float) -> int:
        """At the highest price of any span up to now, so that a rise counts at once."""
        first, last = self._totals[0], self._totals[-1]
        prices = [
            (last.stored_bytes - each.stored_bytes) / (last.additions - each.additions)
            for each in self._totals
            if each.additions < last.additions
        ]
        fitting = spare_bytes / (MARGIN * max([LEAST_BYTES, *prices]))
        return int(max(0, min(fitting, GROWTH * (last.additions - first.additions))))
