"""How much of the windows' work each kind of write has caused.

A window does the work of all its writes together, so none can be timed alone. But each can be
counted: its records, which are routed and applied, and the vertices whose first layer it changes.
Those are the two ends of an edge, or all the neighbours of a vertex that gets new features.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.cells import length_of
from graphtide.graph.partition import Partition
from graphtide.graph.records import DETAIL, kind_in, ops_of
from graphtide.kernels.compiling import kernel, uncompiled
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.schema import KINDS, MAX_VERTEX_TYPES, TYPE_SHIFT
from graphtide.protocol.updates import are_edges

LOST_EDGES = "removed vertices and expired edges"

_SAMPLED_RECORDS = 512  # at a time. Edges cost alike, so a sample will do
_ROWS_AT_ONCE = 1 << 12
_AHEAD = 32


class WorkByWrite(NamedTuple):
    """Both are by the kind of write, in words."""

    records: Counter[str]
    rows: Counter[str]


class WriteTally:
    """Of one partition, on its dataflow thread."""

    def __init__(self, graph: Partition) -> None:
        self._graph = graph
        self._edges = np.zeros(KINDS, np.int64)  # records, by kind
        self._featured, self._reached = np.zeros((2, MAX_VERTEX_TYPES), np.int64)  # by type
        self._window_edges = 0
        self._bereft = 0  # vertices that lost edges which no record named

    def note_records(self, records: Int64s) -> None:
        stride = len(records) // _SAMPLED_RECORDS | 1
        sample = records[::stride]
        details = sample[:, DETAIL][are_edges(ops_of(sample))]
        np.add.at(self._edges, uncompiled(kind_in)(details), stride)
        self._window_edges += stride * len(details)

    def note_window(self, touched: Int64s) -> None:
        """Before it is published. `touched` are the vertices whose lists it has changed."""
        graph, changed = self._graph, self._graph.features.changed
        self._bereft += max(0, len(touched) - self._window_edges)
        self._window_edges = 0
        if len(changed):
            found = np.zeros((graph.pool.cores, 2, MAX_VERTEX_TYPES), np.int64)
            ids = graph.ids if graph.schema.is_typed else graph.ids[:0]
            given = changed, ids, graph.adjacency.heads
            graph.pool.share(len(changed), _ROWS_AT_ONCE, _count_reached, *given, found)
            featured, reached = found.sum(axis=0)
            self._featured += featured
            self._reached += reached

    def take(self) -> WorkByWrite:
        """What has been noted since the last call."""
        schema, records = self._graph.schema, Counter({LOST_EDGES: self._bereft})
        for kind in np.flatnonzero(self._edges).tolist():
            name = " ".join(["edges", *(schema.edge_types[kind][:3] if schema.is_typed else ())])
            records[name] += int(self._edges[kind])
        rows = records.copy()
        for number in np.flatnonzero(self._featured).tolist():
            name = f"features of {schema.type_names[number]}" if schema.is_typed else "features"
            records[name], rows[name] = int(self._featured[number]), int(self._reached[number])
        self._edges[:] = self._featured[:] = self._reached[:] = self._bereft = 0
        return WorkByWrite(+records, +rows)


@kernel
def _count_reached(work: Work, changed: Int64s, ids: Int64s, heads: Int64s, found: Int64s) -> None:
    """By type, if there are `ids`: the vertices other than 0, and those with their neighbours."""
    featured, reached = found[work.thread, 0], found[work.thread, 1]
    for some in claims(work):
        for i in some:
            prefetch(heads, changed[min(i + _AHEAD, some.stop - 1)])
            vertex, vertex_type = changed[i], 0
            if len(ids):
                vertex_type = max(0, ids[vertex]) >> TYPE_SHIFT
            featured[vertex_type] += vertex != 0
            reached[vertex_type] += (vertex != 0) + length_of(heads[vertex])
