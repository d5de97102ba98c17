"""The reference graph: the contract's five ops on linked lists. It shares nothing with the engine.

Edge e is the arcs 2e, into its src, and 2e + 1, into its dst. A removal finds it in either order.
"""

import numpy as np
from numba import njit

from checks.promises.workload import (
    ADD,
    CLEAR,
    NO_TIME,
    REMOVE_VERTEX,
    SET_FEATURES,
    Columns,
    Workload,
)

RECEIVER, NEXT, PREVIOUS, KIND, TIME = range(5)  # of an arc
HEAD, DEGREE = range(2)  # of a vertex
NONE = -1


class Graph:
    def __init__(self, workload: Workload) -> None:
        self.features = np.zeros((workload.count, workload.width), np.float32)
        self._latest = workload.configuration.latest
        self._vertices = np.tile([NONE, 0], (workload.count, 1))
        self._arcs = np.full((0, 5), NONE)
        self._free, self._free_count = np.zeros(0, np.int64), 0  # a stack of unused edges
        self._ranks = np.arange(workload.count)
        if workload.configuration.has_text_ids:
            orders = [_tie_order(text.encode()) for text in workload.ids.to_pylist()]
            self._ranks = np.argsort(sorted(range(len(orders)), key=orders.__getitem__))
        self.apply(workload.first_graph())

    def apply(self, columns: Columns) -> None:
        if self._free_count < len(columns.op):
            had, more = len(self._free), len(columns.op) + 200_000
            self._arcs = np.concatenate([self._arcs, np.full((2 * more, 5), NONE)])
            self._free = np.concatenate([np.arange(had, had + more)[::-1], self._free])
            self._free_count += more
        state = self._vertices, self._arcs, self._free, self._free_count, self.features
        self._free_count = _apply(*state, *columns)

    def senders(self, receivers: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Of the arcs that count, one receiver after another, and where each receiver's begin."""
        return _senders(self._vertices, self._arcs, self._ranks, self._latest, receivers)

    def edges(self) -> np.ndarray:
        """[n, 4]: one end, the other, kind and time."""
        one, other = self._arcs[::2], self._arcs[1::2]
        columns = one[:, RECEIVER], other[:, RECEIVER], one[:, KIND], one[:, TIME]
        return np.column_stack(columns)[one[:, RECEIVER] != NONE]

    def live(self) -> np.ndarray:
        return (self._vertices[:, DEGREE] > 0) | self.features.any(axis=1)


def _tie_order(text: bytes) -> tuple[int, int, bytes]:
    """As docs/time.md and the formula that it links to define it."""
    odd, total = 0x9E3779B97F4A7C15, 0

    def mix(number: int) -> int:
        return number % 2**64 ^ number % 2**64 >> 32

    for index, start in enumerate(range(0, len(text), 8), 1):
        total += odd**index * mix(odd**index * int.from_bytes(text[start : start + 8], "little"))
    return odd * mix(total) % 2**64 >> 16, len(text), text


@njit(cache=True)
def _link(vertices, arcs, arc, receiver, kind, time):
    head = vertices[receiver, HEAD]
    arcs[arc] = receiver, head, NONE, kind, time
    if head != NONE:
        arcs[head, PREVIOUS] = arc
    vertices[receiver, HEAD] = arc
    vertices[receiver, DEGREE] += 1


@njit(cache=True)
def _drop(vertices, arcs, free, free_count, edge):
    for arc in (2 * edge, 2 * edge + 1):
        receiver, after, before = arcs[arc, RECEIVER], arcs[arc, NEXT], arcs[arc, PREVIOUS]
        if before == NONE:
            vertices[receiver, HEAD] = after
        else:
            arcs[before, NEXT] = after
        if after != NONE:
            arcs[after, PREVIOUS] = before
        vertices[receiver, DEGREE] -= 1
        arcs[arc, RECEIVER] = NONE
    free[free_count] = edge
    return free_count + 1


@njit(cache=True)
def _find(vertices, arcs, one, other, kind, time):
    """The edge with that time or, without one, the oldest."""
    if vertices[one, DEGREE] > vertices[other, DEGREE]:
        one, other = other, one
    arc, oldest = vertices[one, HEAD], NONE
    while arc != NONE:
        if arcs[arc ^ 1, RECEIVER] == other and arcs[arc, KIND] == kind:
            if arcs[arc, TIME] == time:
                return arc // 2
            if time == NO_TIME and (oldest == NONE or arcs[arc, TIME] < arcs[oldest, TIME]):
                oldest = arc
        arc = arcs[arc, NEXT]
    return NONE if oldest == NONE else oldest // 2


@njit(cache=True)
def _apply(vertices, arcs, free, free_count, features, ops, srcs, dsts, kinds, times, rows):
    row = 0
    for index in range(len(ops)):
        op, src, dst = ops[index], srcs[index], dsts[index]
        kind, time = np.int64(kinds[index]), NO_TIME if op == CLEAR else times[index]
        if op == ADD:
            free_count -= 1
            _link(vertices, arcs, 2 * free[free_count], src, kind, time)
            _link(vertices, arcs, 2 * free[free_count] + 1, dst, kind, time)
        elif op == SET_FEATURES:
            features[src] = rows[row]
            row += 1
        elif op == REMOVE_VERTEX:
            features[src] = 0
            while vertices[src, HEAD] != NONE:
                free_count = _drop(vertices, arcs, free, free_count, vertices[src, HEAD] // 2)
        else:
            edge = _find(vertices, arcs, src, dst, kind, time)
            while edge != NONE:
                free_count = _drop(vertices, arcs, free, free_count, edge)
                edge = _find(vertices, arcs, src, dst, kind, time) if op == CLEAR else NONE
    return free_count


@njit(cache=True)
def _senders(vertices, arcs, ranks, latest, receivers):
    counts = vertices[:, DEGREE][receivers]
    starts = np.zeros(len(receivers) + 1, np.int64)
    starts[1:] = np.cumsum(np.minimum(counts, latest) if latest else counts)
    senders = np.empty(starts[-1], np.int64)
    for index, receiver in enumerate(receivers):
        some, keys = np.empty(counts[index], np.int64), np.empty(counts[index], np.int64)
        arc = vertices[receiver, HEAD]
        for place in range(len(some)):
            some[place] = arcs[arc ^ 1, RECEIVER]
            if latest:  # ties of kind need no order, since kinds send the same
                keys[place] = arcs[arc, TIME] * len(ranks) + ranks[some[place]]
            arc = arcs[arc, NEXT]
        if 0 < latest < len(some):
            is_late = keys >= np.partition(keys, len(keys) - latest)[-latest]
            some = some[is_late][np.argsort(keys[is_late])[-latest:]]
        senders[starts[index] : starts[index + 1]] = some
    return senders, starts
