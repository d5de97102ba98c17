"""The oracle for any model on tens of millions of edges, which computes only the rows asked for.

The arithmetic is all the reference's. On a whole graph that would hold a message for every arc, so
this finds which vertices each operation is needed for, and hands it a few of them at a time.
"""

import os
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import numpy as np

from graphtide.model import program as ops
from graphtide.model.checking import shapes_of
from graphtide.protocol.arrays import Bools, Bytes, Int32s, Int64s
from graphtide.pyg.reference import ReferenceGraph, ReferenceRows, evaluator, inputs_of
from graphtide_lab.checkers.edge_table import KIND_COUNT, Outgoing
from graphtide_lab.checkers.graph_slice import is_listing
from graphtide_lab.checkers.large_oracle import Incoming, LargeGraph
from graphtide_lab.checkers.latest_oracle import LatestArcs
from graphtide_lab.checkers.oracle import Reference
from graphtide_lab.workloads.marketplace import Edges, Marketplace

AT_ONCE = 100_000  # vertices and edges, unless one vertex has more edges


class _Arcs(NamedTuple):
    receivers: Int64s
    senders: Int64s
    kinds: Bytes

    @property
    def edges(self) -> tuple[Edges, Bools]:
        """An edge for each arc, and whether it counts at its listing and at its buyer."""
        is_along, ends = is_listing(self.receivers), (self.senders, self.receivers)
        edges = Edges(np.where(is_along, *ends), np.where(~is_along, *ends), self.kinds)
        return edges, np.column_stack([is_along, ~is_along])


_NO_ARCS = _Arcs(*np.zeros((3, 0), np.int64))


class _Counting(NamedTuple):
    """The arcs that count: all of the kinds that have no limit, and the latest of the others."""

    outgoing: Outgoing
    incoming: Incoming | None  # unless every kind has a limit
    unlimited_kinds: list[int]
    latest: list[LatestArcs]

    def most(self, vertices: Int64s) -> Int64s:
        """A bound on each one's."""
        limited: Int64s = sum(
            (each.into(vertices)[2].sum(axis=1) for each in self.latest), 0 * vertices
        )
        if self.incoming is None:
            return limited
        arriving: Int64s = np.diff(self.incoming.offsets)[vertices]
        return limited + self.outgoing.counts[vertices] + arriving

    def into(self, vertices: Int64s) -> _Arcs:
        parts = [self._unlimited_into(vertices, self.incoming)] if self.incoming else []
        for senders, kinds, is_arc in (each.into(vertices) for each in self.latest):
            parts.append(_Arcs(vertices.repeat(is_arc.sum(axis=1)), senders[is_arc], kinds[is_arc]))
        return _Arcs._make(map(np.concatenate, zip(*parts, strict=True)))

    def _unlimited_into(self, vertices: Int64s, incoming: Incoming) -> _Arcs:
        table, counts = self.outgoing
        leaving = table[vertices][np.arange(table.shape[1]) < counts[vertices, None]]
        starts, lengths = incoming.offsets[vertices], incoming.offsets[vertices + 1]
        lengths -= starts
        places = np.arange(lengths.sum()) + (starts - lengths.cumsum() + lengths).repeat(lengths)
        senders, kinds = np.divmod(np.append(leaving, incoming.sources[places]), KIND_COUNT)
        receivers = np.append(vertices.repeat(counts[vertices]), vertices.repeat(lengths))
        chosen = np.isin(kinds, self.unlimited_kinds)
        return _Arcs(receivers[chosen], senders[chosen], kinds[chosen].astype(np.uint8))


class _Known(NamedTuple):
    """A value of the program, for some vertices."""

    vertices: Int64s  # rising
    value: ReferenceRows

    def at(self, vertices: Int64s) -> ReferenceRows:
        """Others get some finite row, which reaches no vertex that is needed."""
        places = np.minimum(np.searchsorted(self.vertices, vertices), len(self.vertices) - 1)
        return ReferenceRows(self.value.type, self.value.rows[places], self.value.largest[places])


class SamplingOracle(LargeGraph):
    """The marketplace says which type a vertex has, and which attributes an edge."""

    def __init__(self, program: ops.Program, market: Marketplace, numbers: int) -> None:
        super().__init__(numbers, market.width, market.has_times)
        self._program = program
        self._evaluator = evaluator(program)
        self._market = market
        self._shapes = shapes_of(program)
        self._types = market.types(np.arange(numbers))

    def reference(self, numbers: Int32s) -> Reference:
        """Of these vertices. Narrow types' embeddings are padded with zeros."""
        outputs = [output for output in self._program.outputs if output is not None]
        known = self._compute(outputs, numbers)
        width = max(self._shapes[output].width for output in outputs)
        embeddings, tolerances = np.zeros((len(numbers), width)), np.zeros(len(numbers))
        for output in outputs:
            chosen = self._types[numbers] == self._shapes[output].type
            value = known[output].at(numbers[chosen].astype(np.int64))
            embeddings[chosen, : value.rows.shape[1]] = value.rows
            tolerances[chosen] = value.tolerances
        return Reference(embeddings, tolerances)

    def _compute(self, outputs: list[int], numbers: Int32s) -> dict[int, _Known]:
        operations, counting = self._program.operations, self._counting()
        last_use = {value: at for at, each in enumerate(operations) for value in inputs_of(each)}
        known: dict[int, _Known] = {}
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            for at, vertices in enumerate(self._needed(outputs, numbers, counting)):
                groups = self._groups(vertices, counting if _gathers(operations[at]) else None)
                parts = list(pool.map(partial(self._evaluate, at, known, counting), groups))
                _, rows, largest = zip(*parts, strict=True)
                value = ReferenceRows(parts[0].type, np.concatenate(rows), np.concatenate(largest))
                known[at] = _Known(vertices, value)
                known = {v: known[v] for v in known if v in outputs or last_use.get(v, 0) > at}
        return known

    def _counting(self) -> _Counting:
        """With types, each kind has a limit of its own. Without, all share one."""
        limits = [rule.latest for rule in self._program.keep]
        every = range(KIND_COUNT)
        rivals = [[kind] for kind in every] if self._program.edge_types else [list(every)]
        limited = [(kinds, most) for kinds, most in zip(rivals, limits, strict=False) if most]
        unlimited = [kind for kind in every if all(kind not in kinds for kinds, _ in limited)]
        by_id = np.argsort(self._market.ids(np.arange(len(self._types))))
        latest = [LatestArcs(self._edges, self._threads, by_id, *each) for each in limited]
        incoming = self._incoming() if unlimited else None
        return _Counting(self._edges.outgoing, incoming, unlimited, latest)

    def _needed(self, outputs: list[int], numbers: Int32s, counting: _Counting) -> Iterator[Int64s]:
        """The vertices that each operation must be done for. There is always one."""
        operations = self._program.operations
        is_needed = np.zeros((len(operations), len(self._types)), np.bool_)
        is_needed[np.array(outputs)[:, None], numbers] = True
        for at in reversed(range(len(operations))):
            is_needed[at] &= self._types == self._shapes[at].type
            reach, inputs = is_needed[at].copy(), list(inputs_of(operations[at]))
            if inputs and _gathers(operations[at]):
                for group in self._groups(np.flatnonzero(reach), counting):
                    reach[counting.into(group).senders] = True
            is_needed[inputs] |= reach
        return (np.flatnonzero(each) if each.any() else np.zeros(1, np.int64) for each in is_needed)

    def _groups(self, vertices: Int64s, counting: _Counting | None) -> list[Int64s]:
        sizes = np.ones(len(vertices), np.int64)
        if counting:
            sizes += counting.most(vertices)
        return np.split(vertices, np.flatnonzero(np.diff(sizes.cumsum() // AT_ONCE)) + 1)

    def _evaluate(
        self, at: int, known: dict[int, _Known], counting: _Counting, group: Int64s
    ) -> ReferenceRows:
        """On a graph of only the group and its neighbours, in which each vertex has every type."""
        operation = self._program.operations[at]
        edges, counted = (counting.into(group) if _gathers(operation) else _NO_ARCS).edges
        ends = np.concatenate([group, edges.buyers, edges.listings])
        vertices, places = np.unique(ends, return_inverse=True)
        width = self._market.width * isinstance(operation, ops.InputFeatures)
        graph = ReferenceGraph(
            [self._features[vertices, :width].astype(np.float64)] * len(self._program.outputs),
            np.column_stack([*places[len(group) :].reshape(2, -1), edges.kinds]),
            self._market.attributes(edges).astype(np.float64),
            counted,
        )
        inputs = {value: known[value].at(vertices) for value in inputs_of(operation)}
        return _Known(vertices, self._evaluator(graph, at, inputs)).at(group)


def _gathers(operation: ops.Operation) -> bool:
    return isinstance(operation, ops.Aggregate | ops.Attend)
