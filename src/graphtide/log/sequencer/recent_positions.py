"""Which position was the newest at each moment of the last 2 s, by one sequencer's clock."""

import math
from bisect import bisect_right
from collections import deque

from graphtide.log.messages import RECENT_STEP_S
from graphtide.protocol.reads import PROMISE_S

_STEPS = round(PROMISE_S / RECENT_STEP_S)


class Recent:
    """It cannot date what came before its term, and so takes all of that to be old."""

    def __init__(self, position: int) -> None:
        self._times_s, self._positions = deque([-math.inf]), deque([position])

    def note(self, position: int, proposed_s: float) -> None:
        """A cut up to this position has been appended. None of it was acknowledged before then."""
        self._times_s.append(proposed_s)
        self._positions.append(position)
        while self._times_s[1] < proposed_s - PROMISE_S:
            self._times_s.popleft()
            self._positions.popleft()

    def positions(self, now_s: float) -> list[int]:
        """All that had been acknowledged by now, by one step ago, by two, and so on."""
        times_s = (now_s - step * RECENT_STEP_S for step in range(_STEPS))
        return [self._positions[bisect_right(self._times_s, each) - 1] for each in times_s]
