"""Computing hubs' outputs from their totals, straight into the place where they are kept."""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import DEGREE, Totals
from graphtide.dataflow.operators.hub_outputs import HubRows, prefetch_version, unpublished_row
from graphtide.dataflow.operators.scan import Scratch, compute_hubs
from graphtide.graph.rows import Versions, write_row
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import copy_row, prefetch, prefetch_row
from graphtide.kernels.threads import Work, claims
from graphtide.model.update import GROUP
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Floats, Int64s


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
def write_embeddings(
    work: Work, due: Due, scratch: Scratch, outputs: HubRows, degrees: Int64s
) -> None:
    """For the last layer, which also tells the graph its hubs' `degrees`, if given any."""
    weights, own_rows, ids, _, totals, slots, rows = due
    for some in claims(work):
        for first in range(some.start, some.stop, GROUP):
            stop = min(first + GROUP, some.stop)
            vertices = scratch.vertices[: stop - first]
            _find_vertices(due, first, vertices)
            for slot in slots[first:stop]:
                prefetch_version(outputs, slot)
                prefetch(degrees, min(slot, len(degrees)))
            for slot in slots[first:stop]:
                prefetch_row(outputs.rows, unpublished_row(outputs, slot))
            compute_hubs(weights, own_rows, ids, totals, rows[first:stop], vertices, scratch)
            for i in range(first, stop):
                row = unpublished_row(outputs, slots[i])
                copy_row(scratch.outputs, i - first, outputs.rows, row)
                if len(degrees):
                    degrees[slots[i]] = totals.counts[rows[i], DEGREE]
