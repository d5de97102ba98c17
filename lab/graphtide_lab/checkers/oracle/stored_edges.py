"""The plain oracle's edges: which copies are stored after each update, and at each time.

It follows the documented meaning as plainly as it can, and shares no code with the engine. Times
are Unix milliseconds. In a graph without times the clock stays at 0, and so does every time.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from graphtide import Op

Numbers = tuple[float, ...]
Edge = tuple[int, int, int]  # src, dst and kind

NOT_GIVEN = -(2**63)  # as a time: the bits of NaT


class Copy(NamedTuple):
    src: int
    dst: int
    kind: int
    attributes: Numbers
    time: int


class StoredEdges:
    """`within` gives each kind's limit, or 0 if it has none."""

    def __init__(
        self,
        within: Callable[[int], int] = lambda _: 0,
        is_undirected: Callable[[int], bool] = lambda _: False,
    ) -> None:
        self.clock = self.missed = self.too_old = 0
        self._within, self._is_undirected = within, is_undirected
        self._counts: dict[Edge, dict[Copy, int]] = {}

    def __iter__(self) -> Iterator[Copy]:
        """Equal copies come once each."""
        for counts in self._counts.values():
            for copy, count in counts.items():
                yield from [copy] * count

    def advance_clock(self, clock: int) -> None:
        if clock > self.clock:
            self.clock = clock
            self._remove([copy for copy in self if self._has_expired(copy)])

    def apply(self, op: int, edge: Edge, attributes: Numbers = (), time: int = NOT_GIVEN) -> None:
        """An addition, a removal or a clearing."""
        if op == Op.ADD_EDGE:
            self._add(Copy(*edge, attributes, self.clock if time == NOT_GIVEN else time))
            return
        src, dst, kind = edge
        found = list(self._counts.get(edge, ()))
        if self._is_undirected(kind) and src != dst:  # after those in the order given
            found += self._counts.get((dst, src, kind), ())
        if op == Op.CLEAR_EDGES:
            for copy in found:
                self._counts.pop(copy[:3], None)
        else:
            found = [it for it in found if it.attributes == attributes]
            found = [it for it in found if time in (NOT_GIVEN, it.time)]
            self._remove(sorted(found, key=lambda copy: copy.time)[:1])
        self.missed += not found

    def remove_vertex(self, vertex: int) -> None:
        for edge in [edge for edge in self._counts if vertex in edge[:2]]:
            del self._counts[edge]

    def _has_expired(self, copy: Copy) -> bool:
        return self.clock - copy.time >= self._within(copy.kind) > 0

    def _add(self, copy: Copy) -> None:
        if self._has_expired(copy):
            self.too_old += 1
        else:
            counts = self._counts.setdefault(copy[:3], {})
            counts[copy] = counts.get(copy, 0) + 1

    def _remove(self, copies: list[Copy]) -> None:
        for copy in copies:
            counts = self._counts[copy[:3]]
            counts[copy] -= 1
            if not counts[copy]:
                del counts[copy]
            if not counts:
                del self._counts[copy[:3]]
