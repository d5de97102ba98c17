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
from graphtide.protocol.arrays import Int32s, Int64s
from graphtide.pyg.reference import ReferenceGraph, ReferenceRows, evaluator, inputs_of
from graphtide_lab.checkers.edge_table import KIND_COUNT
from graphtide_lab.checkers.large_oracle import Incoming, LargeGraph
from graphtide_lab.checkers.oracle import Reference
from graphtide_lab.workloads.marketplace import Edges, Marketplace

AT_ONCE = 100_000  # vertices and edges, unless one vertex has more edges

_NO_EDGES = Edges(np.zeros(0, np.int32), np.zeros(0, np.int32), np.zeros(0, np.uint8))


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
        super().__init__(numbers, market.width)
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
        operations, incoming = self._program.operations, self._incoming()
        last_use = {value: at for at, each in enumerate(operations) for value in inputs_of(each)}
        known: dict[int, _Known] = {}
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            for at, vertices in enumerate(self._needed(outputs, numbers, incoming)):
                groups = self._groups(vertices, incoming if _gathers(operations[at]) else None)
                parts = list(pool.map(partial(self._evaluate, at, known, incoming), groups))
                _, rows, largest = zip(*parts, strict=True)
                value = ReferenceRows(parts[0].type, np.concatenate(rows), np.concatenate(largest))
                known[at] = _Known(vertices, value)
                known = {v: known[v] for v in known if v in outputs or last_use.get(v, 0) > at}
        return known

    def _needed(self, outputs: list[int], numbers: Int32s, incoming: Incoming) -> Iterator[Int64s]:
        """The vertices that each operation must be done for. There is always one."""
        operations = self._program.operations
        is_needed = np.zeros((len(operations), len(self._types)), np.bool_)
        is_needed[np.array(outputs)[:, None], numbers] = True
        for at in reversed(range(len(operations))):
            is_needed[at] &= self._types == self._shapes[at].type
            reach, inputs = is_needed[at].copy(), list(inputs_of(operations[at]))
            if inputs and _gathers(operations[at]):
                for group in self._groups(np.flatnonzero(reach), incoming):
                    edges = self._edges_of(group, incoming)
                    reach[edges.buyers] = reach[edges.listings] = True
            is_needed[inputs] |= reach
        return (np.flatnonzero(each) if each.any() else np.zeros(1, np.int64) for each in is_needed)

    def _groups(self, vertices: Int64s, incoming: Incoming | None) -> list[Int64s]:
        sizes = np.ones(len(vertices), np.int64)
        if incoming:
            sizes += self._edges.outgoing.counts[vertices] + np.diff(incoming.offsets)[vertices]
        return np.split(vertices, np.flatnonzero(np.diff(sizes.cumsum() // AT_ONCE)) + 1)

    def _edges_of(self, vertices: Int64s, incoming: Incoming) -> Edges:
        """Each copy of an edge that has an end among the vertices, once."""
        table, counts = self._edges.outgoing
        leaving = table[vertices][np.arange(table.shape[1]) < counts[vertices, None]]
        starts, lengths = incoming.offsets[vertices], incoming.offsets[vertices + 1]
        lengths -= starts
        places = np.arange(lengths.sum()) + (starts - lengths.cumsum() + lengths).repeat(lengths)
        arriving = incoming.sources[places]
        is_new = ~np.isin(arriving // KIND_COUNT, vertices)
        return Edges(
            np.append(vertices.repeat(counts[vertices]), arriving[is_new] // KIND_COUNT),
            np.append(leaving // KIND_COUNT, vertices.repeat(lengths)[is_new]),
            np.append(leaving, arriving[is_new]) % KIND_COUNT,
        )

    def _evaluate(
        self, at: int, known: dict[int, _Known], incoming: Incoming, group: Int64s
    ) -> ReferenceRows:
        """On a graph of only the group and its neighbours, in which each vertex has every type."""
        operation = self._program.operations[at]
        edges = self._edges_of(group, incoming) if _gathers(operation) else _NO_EDGES
        ends = np.concatenate([group, edges.buyers, edges.listings])
        vertices, places = np.unique(ends, return_inverse=True)
        width = self._market.width * isinstance(operation, ops.InputFeatures)
        graph = ReferenceGraph(
            [self._features[vertices, :width].astype(np.float64)] * len(self._program.outputs),
            np.column_stack([*places[len(group) :].reshape(2, -1), edges.kinds]),
            self._market.attributes(edges).astype(np.float64),
        )
        inputs = {value: known[value].at(vertices) for value in inputs_of(operation)}
        return _Known(vertices, self._evaluator(graph, at, inputs)).at(group)


def _gathers(operation: ops.Operation) -> bool:
    return isinstance(operation, ops.Aggregate | ops.Attend)
