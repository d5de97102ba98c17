"""Computing hubs' outputs from their totals, straight into the place where they are kept."""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import DEGREE, Totals
from graphtide.dataflow.operators.hub_outputs import HubRows, prefetch_version, unpublished_row
from graphtide.dataflow.operators.scan import Scratch, compute_hubs
from graphtide.graph.rows import Versions, write_row
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    address_of,
    finish_streaming,
    load,
    prefetch,
    prefetch_row,
    store_at,
    stream_at,
)
from graphtide.kernels.threads import Work, claims
from graphtide.model.update import GROUP
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Floats, Int64s

_TOTALS_AHEAD = 6


class Due(NamedTuple):
    """Some distinct hubs, and what their outputs are made of."""

    weights: Weights
    own_rows: Floats
    ids: Int64s
    vertices: Int64s  # by slot
    totals: Totals
    slots: Int64s
    rows: Int64s  # of `totals`, for each of `slots`


@inline
def _find_vertices(due: Due, first: int, vertices: Int64s) -> None:
    for i in range(len(vertices)):
        vertices[i] = due.vertices[np.uint64(due.slots[first + i])]


@kernel
def write_hidden_rows(work: Work, due: Due, scratch: Scratch, outputs: Versions) -> None:
    """For a layer other than the last."""
    weights, own_rows, ids, _, totals, _, rows = due
    for some in claims(work):
        for first in range(some.start, some.stop, GROUP):
            stop = min(first + GROUP, some.stop)
            vertices = scratch.vertices[: stop - first]
            _find_vertices(due, first, vertices)
            for vertex in vertices:
                prefetch_row(outputs.rows, vertex)
                prefetch(outputs.slots, vertex)
            compute_hubs(weights, own_rows, ids, totals, rows[first:stop], vertices, scratch)
            for i in range(len(vertices)):
                write_row(outputs, work.thread, vertices[i], scratch.outputs, i)


@kernel
def write_published_rows(
    work: Work, due: Due, scratch: Scratch, outputs: HubRows, degrees: Int64s
) -> None:
    """For the last layer, which also tells the graph its hubs' `degrees`, if given any."""
    _, _, _, _, totals, slots, rows = due
    for some in claims(work):
        for first in range(some.start, some.stop, GROUP):
            group = range(first, min(first + GROUP, some.stop))
            for i in group:
                prefetch_version(outputs, slots[i])
                prefetch(degrees, min(slots[i], len(degrees)))
            if outputs.are_aggregates:
                _write_aggregates(due, group, scratch, outputs)
            else:
                _write_embeddings(due, group, scratch, outputs)
            for i in group if len(degrees) else range(0):
                degrees[slots[i]] = totals.counts[rows[i], DEGREE]
    finish_streaming()


@inline
def _write_embeddings(due: Due, group: range, scratch: Scratch, outputs: HubRows) -> None:
    weights, own_rows, ids, _, totals, slots, rows = due
    vertices = scratch.vertices[: len(group)]
    _find_vertices(due, group.start, vertices)
    for i in group:
        prefetch_row(outputs.rows, unpublished_row(outputs, slots[i]))
    compute_hubs(weights, own_rows, ids, totals, rows[group.start : group.stop], vertices, scratch)
    for i in group:
        target = address_of(outputs.rows, unpublished_row(outputs, slots[i]))
        for column in range(0, weights.update.output_width, LANES):
            store_at(target, column, load(scratch.outputs, i - group.start, column))


@inline
def _write_aggregates(due: Due, group: range, scratch: Scratch, outputs: HubRows) -> None:
    """Only attention's would need the hub's own row and type."""
    (aggregation, update, _), totals, staged = due.weights, due.totals, scratch.group.staged
    for i in range(group.start - _TOTALS_AHEAD, group.stop):
        if i + _TOTALS_AHEAD < group.stop:
            later = due.rows[i + _TOTALS_AHEAD]
            prefetch_row(totals.counts, later)
            aggregators.prefetch_sums(aggregation, totals, later)
            prefetch_row(totals.maxima, later)
        if i >= group.start:
            aggregators.finish(aggregation, totals, due.rows[i], 0, 0, staged, 0)
            target = address_of(outputs.rows, unpublished_row(outputs, due.slots[i]))
            for column in range(0, update.own_column, LANES):
                stream_at(target, column, load(staged, 0, column))
