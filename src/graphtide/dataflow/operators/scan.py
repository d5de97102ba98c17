"""Computing rows from scratch, from the lists and rows that a worker holds.

A scan costs one cache miss for each arc. So the entries of a whole group of vertices are first
copied to one buffer, where their rows can be prefetched far ahead.

A vertex that is not a hub keeps no aggregates. Its list is short, and a delta would lose one of its
maxima about every other time, so it is scanned whenever any of its inputs has changed.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import Totals, TotalsTable, relation_of
from graphtide.dataflow.operators.aggregators.messages import (
    RUN,
    Inbox,
    absent,
    bytes_read,
    message_at,
    prefetch_rows,
    tag_of,
)
from graphtide.graph.cells import (
    Adjacency,
    attributes_at,
    entry_at,
    length_of,
    prefetch_block,
)
from graphtide.graph.entries import MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.rows import Versions, has_undo, published_address, write_row
from graphtide.graph.views import OWNED
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    address_of,
    aligned_zeros,
    convert,
    load_at,
    prefetch,
    prefetch_row,
    store,
)
from graphtide.kernels.threads import Work, claims, fence
from graphtide.model.aggregation import Aggregation
from graphtide.model.update import GROUP, Group, empty_group, run_update, type_of
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Bytes, Floats, Int64s

_AHEAD = 32


class Inputs(NamedTuple):
    """What a layer's outputs are computed from."""

    weights: Weights
    lists: Adjacency
    versions: Versions


class Scratch(NamedTuple):
    """One thread's working space, for `GROUP` vertices or segments at a time."""

    vertices: Int64s  # [GROUP]
    inbox: Inbox
    ends: Int64s  # [1 + GROUP * relations]: where the entries of each member and relation end
    copies: Int64s  # [GROUP * relations]
    totals: Totals  # one row
    group: Group
    outputs: Floats  # [GROUP, output width]


def empty_scratch(
    weights: Weights, short_order: int, output_type: np.dtype[np.floating]
) -> Scratch:
    """Working space for the layer with these weights."""
    entries, spans = (GROUP << short_order) + 2 * RUN + 1, GROUP * weights.aggregation.relations
    return Scratch(
        np.zeros(GROUP, np.int64),
        Inbox._make(np.zeros(entries, np.int64) for _ in Inbox._fields),
        np.zeros(1 + spans, np.int64),
        np.zeros(spans, np.int64),
        TotalsTable(weights.aggregation, 1).totals,
        empty_group(weights.update),
        aligned_zeros((GROUP, weights.output_width), output_type),
    )


@inline
def collect(
    aggregation: Aggregation,
    lists: Adjacency,
    block: int,
    cells: range,
    scratch: Scratch,
    member: int,
) -> int:
    """Append some cells of a block to the buffer, relation by relation. Returns their copies."""
    inbox, degree = scratch.inbox, 0
    for relation in range(aggregation.relations):
        span = member * aggregation.relations + relation
        filled, count, degree = scratch.ends[span], 0, 0
        for cell in cells:
            entry = inbox.entries[np.uint64(filled)] = entry_at(lists, block, cell)
            if aggregation.functions is not None:
                inbox.attributes[np.uint64(filled)] = attributes_at(lists, block, cell)
            copies = entry & MAX_COPIES if relation_of(aggregation, entry) == relation else 0
            filled += copies != 0
            count += copies
            degree += entry & MAX_COPIES
        scratch.ends[span + 1], scratch.copies[span] = filled, count
    return degree


@inline
def entries_of(aggregation: Aggregation, scratch: Scratch, members: range) -> range:
    """Where these members' entries are in the buffer."""
    ends, relations = scratch.ends, aggregation.relations
    return range(ends[members.start * relations], ends[members.stop * relations])


@inline
def locate(aggregation: Aggregation, rows: Floats, scratch: Scratch, span: range) -> None:
    """Set the addresses of these entries' current rows, and start fetching the first ones."""
    for i in span:
        number = scratch.inbox.entries[np.uint64(i)] >> NUMBER_SHIFT
        scratch.inbox.rows[np.uint64(i)] = address_of(rows, number)
    if aggregation.has_offsets:  # looking them up would slow a plain scan by up to a tenth
        for i in span:
            tag = tag_of(scratch.inbox.entries[np.uint64(i)])
            scratch.inbox.rows[np.uint64(i)] += aggregation.offset_of[tag]
    _prefetch_first(aggregation, scratch, span)


@inline
def _prefetch_first(aggregation: Aggregation, scratch: Scratch, span: range) -> None:
    first = range(span.start, min(span.stop, span.start + RUN))
    prefetch_rows(scratch.inbox, first, bytes_read(aggregation))


@inline
def _short_list(lists: Adjacency, vertex: int) -> int:
    """Its block. A hub's head, which no caller should pass, must not be taken for an address."""
    return max(0, lists.heads[vertex])


@inline
def _locate_published(
    aggregation: Aggregation, versions: Versions, scratch: Scratch, span: range
) -> bool:
    """Set the addresses of these entries' published rows, and say whether any was different."""
    inbox, moved = scratch.inbox, False
    for i in span:
        prefetch(versions.slots, inbox.entries[np.uint64(i + _AHEAD)] >> NUMBER_SHIFT)
        entry = inbox.entries[np.uint64(i)]
        address = published_address(versions, entry >> NUMBER_SHIFT)
        address += aggregation.offset_of[tag_of(entry)] if aggregation.has_offsets else 0
        moved |= address != inbox.rows[np.uint64(i)]
        inbox.rows[np.uint64(i)] = address
    fence()
    return moved


@inline
def reduce(aggregation: Aggregation, scratch: Scratch, member: int, own: int) -> None:
    """Set `scratch.totals` from one member's entries, given the address of the receiver's row."""
    totals, inbox = scratch.totals, scratch.inbox
    aggregators.clear(aggregation, totals, 0)
    for relation in range(aggregation.relations):
        at = member * aggregation.relations + relation
        span = range(scratch.ends[at], scratch.ends[at + 1])
        aggregators.add(aggregation, totals, 0, relation, own, inbox, span)
        if scratch.copies[at] > len(span):
            for i in span:
                more = (inbox.entries[i] & MAX_COPIES) - 1
                if more:
                    new = message_at(inbox, i)
                    aggregators.change(aggregation, totals, 0, own, absent(new), new, more)


@inline
def stage(
    weights: Weights, totals: Totals, row: int, own: int, scratch: Scratch, into: int
) -> None:
    """Ready a member for its update, from a row of totals and the address of its own row."""
    aggregation, update, (staged, types, _) = weights.aggregation, weights.update, scratch.group
    aggregators.finish(aggregation, totals, row, own, types[into], staged, into)
    for column in range(0, update.input_width, LANES):
        lanes = load_at(own, column, aggregation.identity)
        store(staged, into, update.own_column + column, convert(lanes, np.float64))


@inline
def _type_at(weights: Weights, ids: Int64s, vertex: int) -> int:
    """A plain graph's ids are not looked at, which would be a cache miss."""
    return type_of(weights.update, ids[vertex]) if len(weights.update.routines) > 1 else 0


@kernel
def compute_group(inputs: Inputs, count: int, scratch: Scratch, as_published: bool) -> None:
    """Set `scratch.outputs` for the first `count` of `scratch.vertices`, whose lists are short.

    Their types are in `scratch.group`.
    With `as_published`, other threads may be writing the rows: see `graphtide.graph.rows`.
    """
    weights, lists, versions = inputs
    aggregation, vertices = weights.aggregation, scratch.vertices[:count]
    for vertex in vertices:
        prefetch(lists.heads, vertex)
        prefetch_row(versions.rows, vertex)
    for vertex in vertices:
        prefetch_block(lists, _short_list(lists, vertex), 1 << lists.short_order)
    for member in range(count):
        block = _short_list(lists, vertices[member])
        collect(aggregation, lists, block, range(length_of(block)), scratch, member)
    span = entries_of(aggregation, scratch, range(count))
    if as_published and has_undo(versions):
        _locate_published(aggregation, versions, scratch, span)
        _prefetch_first(aggregation, scratch, span)
    else:
        locate(aggregation, versions.rows, scratch, span)
    for member in range(count):
        own = address_of(versions.rows, vertices[member])
        if as_published and has_undo(versions):
            own = published_address(versions, vertices[member])
        while True:
            fence()
            reduce(aggregation, scratch, member, own)
            stage(weights, scratch.totals, 0, own, scratch, member)
            fence()
            if not (as_published and has_undo(versions)):
                break
            read, own = own, published_address(versions, vertices[member])
            span = entries_of(aggregation, scratch, range(member, member + 1))
            if not _locate_published(aggregation, versions, scratch, span) and own == read:
                break
    run_update(weights.update, scratch.group, count, scratch.outputs)


@kernel
def recompute(
    work: Work,
    inputs: Inputs,
    flags: Bytes,
    ids: Int64s,
    vertices: Int64s,
    scratch: Scratch,
    outputs: Versions,
) -> tuple[int, int]:
    """Write the outputs of those vertices that are owned and are not hubs.

    Returns how many those were, and how many entries they had.
    """
    computed = scanned = 0
    for some in claims(work):
        i = some.start
        while i < some.stop:
            count = 0
            while i < some.stop and count < GROUP:
                scratch.vertices[count] = vertices[i]
                scratch.group.types[count] = _type_at(inputs.weights, ids, vertices[i])
                count += flags[vertices[i]] == OWNED
                i += 1
            compute_group(inputs, count, scratch, False)
            for vertex in scratch.vertices[:count]:
                prefetch_row(outputs.rows, vertex)
            for member in range(count):
                write_row(outputs, work.thread, scratch.vertices[member], scratch.outputs, member)
            computed += count
            scanned += scratch.ends[count * inputs.weights.aggregation.relations]
    return computed, scanned


@kernel
def compute_from_totals(
    work: Work,
    weights: Weights,
    own_rows: Floats,
    ids: Int64s,
    totals: Totals,
    rows: Int64s,
    vertices: Int64s,
    scratch: Scratch,
    outputs: Floats,
) -> None:
    """Set `outputs[i]` for `vertices[i]`, whose aggregates are in row `rows[i]` of `totals`."""
    for some in claims(work):
        for first in range(some.start, some.stop, GROUP):
            count = min(GROUP, some.stop - first)
            for i in range(first, first + count):
                prefetch_row(own_rows, vertices[i])
                scratch.group.types[i - first] = _type_at(weights, ids, vertices[i])
            for i in range(first, first + count):
                own = address_of(own_rows, vertices[i])
                stage(weights, totals, rows[i], own, scratch, i - first)
            run_update(weights.update, scratch.group, count, outputs[first:])
