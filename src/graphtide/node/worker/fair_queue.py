"""A queue in which no caller's backlog delays another by more than one item."""

import threading
from collections import deque
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class _Turns(dict[Hashable, T]):
    """Its keys are in the order of their turns."""

    def __init__(self, served: Hashable = None) -> None:
        self._served = served

    def take_turn(self) -> Hashable:
        """The key that had the last turn goes behind those that have been added since."""
        if self._served in self:
            self[self._served] = self.pop(self._served)
        self._served = next(iter(self))
        return self._served


class FairQueue(Generic[T]):
    """*Lanes* take turns, and so do the *origins* within one. Any thread may put, and one get."""

    def __init__(self) -> None:
        self._lanes = _Turns[_Turns[deque[T]]]()  # nothing in it is empty
        self._origin: Hashable = None  # of the last item, whose lane may have been emptied
        self._changed = threading.Condition()

    def put(self, lane: Hashable, origin: Hashable, item: T) -> None:
        with self._changed:
            origins = self._lanes.setdefault(lane, _Turns(self._origin))
            origins.setdefault(origin, deque()).append(item)
            self._changed.notify()

    def get(self) -> T:
        """Blocks."""
        with self._changed:
            self._changed.wait_for(lambda: self._lanes)
            lane = self._lanes.take_turn()
            self._origin = self._lanes[lane].take_turn()
            return self._pop(lane, self._origin)

    def get_if_any(self) -> T | None:
        with self._changed:
            return self.get() if self._lanes else None

    def withdraw(
        self, lane: Hashable, origin: Hashable, is_overdue: Callable[[T], bool]
    ) -> T | None:
        """The origin's first item in the lane, if it is overdue. That uses up no turn."""
        with self._changed:
            items = self._lanes[lane].get(origin) if lane in self._lanes else None
            return self._pop(lane, origin) if items and is_overdue(items[0]) else None

    def _pop(self, lane: Hashable, origin: Hashable) -> T:
        origins = self._lanes[lane]
        if len(items := origins[origin]) == 1:
            del origins[origin]
        if not origins:
            del self._lanes[lane]
        return items.popleft()
