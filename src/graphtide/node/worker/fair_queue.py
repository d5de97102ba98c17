"""A queue in which no caller's backlog delays another by more than one item."""

import threading
from collections import deque
from collections.abc import Callable, Hashable
from typing import Generic, TypeVar

T = TypeVar("T")


class FairQueue(Generic[T]):
    """Items wait in *lanes*, which take turns. Any thread may put, and one may get."""

    def __init__(self) -> None:
        self._lanes: dict[Hashable, deque[T]] = {}  # in the order of their turns. None is empty
        self._served: Hashable = None
        self._changed = threading.Condition()

    def put(self, lane: Hashable, item: T) -> None:
        with self._changed:
            self._lanes.setdefault(lane, deque()).append(item)
            self._changed.notify()

    def get(self) -> T:
        """Blocks. The lane of the last item goes behind those that have been opened since."""
        with self._changed:
            self._changed.wait_for(lambda: self._lanes)
            if self._served in self._lanes:
                self._lanes[self._served] = self._lanes.pop(self._served)
            self._served = next(iter(self._lanes))
            return self._pop(self._served)

    def get_if_any(self) -> T | None:
        with self._changed:
            return self.get() if self._lanes else None

    def withdraw(self, lane: Hashable, is_overdue: Callable[[T], bool]) -> T | None:
        """The lane's first item, if it is overdue. That does not use up the lane's turn."""
        with self._changed:
            items = self._lanes.get(lane)
            return self._pop(lane) if items and is_overdue(items[0]) else None

    def _pop(self, lane: Hashable) -> T:
        if len(items := self._lanes[lane]) == 1:
            del self._lanes[lane]
        return items.popleft()
