"""The sampling oracle's graph, where it can be held: tens of millions of edges, and features."""

from typing import NamedTuple

import numpy as np

from graphtide import Op
from graphtide.protocol.arrays import Bools, Bytes, Float32s, Int32s, Int64s
from graphtide_lab.checkers.sampling_oracle.edge_table import KIND_COUNT, EdgeTable, Outgoing
from graphtide_lab.compiled import Threads, compiled, is_turn
from graphtide_lab.workloads.changes import Changes

_TIME_SHIFT = 32
_NO_ARC = -(2**63)
_SET_FEATURES, _REMOVE_VERTEX = int(Op.SET_FEATURES), int(Op.REMOVE_VERTEX)


class Incoming(NamedTuple):
    """Vertex v's are `sources[offsets[v]:offsets[v + 1]]`, each as src * `KIND_COUNT` + kind."""

    offsets: Int64s
    sources: Int32s


class HeldGraph:
    """A multigraph of the vertices numbered below `numbers`."""

    def __init__(self, numbers: int, width: int, has_times: bool = False) -> None:
        self.features = np.zeros((numbers, width), np.float32)
        self.threads = Threads()
        self.edges = EdgeTable(numbers, self.threads, has_times)

    def apply(self, changes: Changes, times: Int32s | None = None) -> None:
        """Apply the updates, in order."""
        self.edges.apply(changes, changes.src, times)
        rows = changes.features.reshape(-1, self.features.shape[1])
        _set_features(changes.op, changes.src, rows, self.features)

    def expire(self, time: int) -> None:
        """Remove every edge of that time or earlier."""
        self.edges.expire(time)

    def incoming(self) -> Incoming:
        """A counting sort of the edges by dst, in which each thread fills places of its own."""
        places = np.zeros((self.threads.count, len(self.features)), np.int32)
        self.threads.run(_count_incoming, self.edges.outgoing, places)
        offsets = np.zeros(len(self.features) + 1, np.int64)
        _count_up(places, offsets)
        incoming = Incoming(offsets, np.empty(offsets[-1], np.int32))
        self.threads.run(_fill_incoming, self.edges.outgoing, places, incoming)
        return incoming


class LatestArcs:
    """The `latest` arcs into each vertex, found by one pass. Ties are broken by `ids`."""

    def __init__(self, graph: HeldGraph, ids: Int64s, latest: int) -> None:
        self._by_id, self._arcs = np.argsort(ids), np.full((len(ids), latest), _NO_ARC)
        ranks = np.empty_like(self._by_id)
        ranks[self._by_id] = np.arange(len(ids))
        graph.threads.run(_find_latest, graph.edges.outgoing, graph.edges.times, ranks, self._arcs)

    def into(self, is_receiver: Bools) -> tuple[Int64s, Int64s]:
        """Their senders and receivers."""
        arcs = self._arcs[is_receiver]
        is_arc = arcs != _NO_ARC
        senders = self._by_id[(arcs[is_arc] & 2**_TIME_SHIFT - 1) // KIND_COUNT]
        return senders, np.flatnonzero(is_receiver).repeat(is_arc.sum(axis=1))


@compiled
def _set_features(ops: Bytes, vertices: Int32s, rows: Float32s, features: Float32s) -> None:
    row = 0
    for update, op in enumerate(ops):
        if op == _SET_FEATURES:
            for column in range(rows.shape[1]):
                features[vertices[update], column] = rows[row, column]
            row += 1
        elif op == _REMOVE_VERTEX:
            features[vertices[update]] = 0


@compiled
def _count_incoming(thread: int, threads: int, outgoing: Outgoing, places: Int32s) -> None:
    table, counts = outgoing
    for src in range(len(counts)):
        if is_turn(src, thread, threads):
            for place in range(counts[src]):
                places[thread, table[src, place] // KIND_COUNT] += 1


@compiled
def _count_up(places: Int32s, offsets: Int64s) -> None:
    """Turn each thread's counts into where it starts in each vertex's list, and fill offsets."""
    threads, vertices = places.shape
    for dst in range(vertices):
        total = 0
        for thread in range(threads):
            places[thread, dst], total = total, total + places[thread, dst]
        offsets[dst + 1] = offsets[dst] + total


@compiled
def _fill_incoming(
    thread: int, threads: int, outgoing: Outgoing, places: Int32s, incoming: Incoming
) -> None:
    table, counts = outgoing
    offsets, sources = incoming
    for src in range(len(counts)):
        if is_turn(src, thread, threads):
            for place in range(counts[src]):
                dst, kind = divmod(table[src, place], KIND_COUNT)
                sources[offsets[dst] + places[thread, dst]] = src * KIND_COUNT + kind
                places[thread, dst] += 1


@compiled
def _find_latest(
    thread: int, threads: int, outgoing: Outgoing, times: Int32s, ranks: Int64s, arcs: Int64s
) -> None:
    """An arc is one number: its time, its sender's rank by id, and its kind. Rows fall."""
    table, counts = outgoing
    for src in range(len(counts)):
        for place in range(counts[src]):
            dst, kind = divmod(np.int64(table[src, place]), KIND_COUNT)
            time = np.int64(times[src, place]) << _TIME_SHIFT
            for sender, receiver in ((src, dst), (dst, src)):
                if is_turn(receiver, thread, threads):  # type: ignore[arg-type]
                    _insert(arcs[receiver], time | ranks[sender] * KIND_COUNT + kind)


@compiled
def _insert(row: Int64s, arc: int) -> None:
    if arc > row[-1]:
        place = len(row) - 1
        while place and arc > row[place - 1]:
            row[place] = row[place - 1]
            place -= 1
        row[place] = arc
