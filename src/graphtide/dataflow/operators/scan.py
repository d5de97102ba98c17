"""Computing rows from scratch, from the lists and rows that a worker holds.

A scan costs one cache miss for each arc. So the entries of a whole group of vertices are first
copied to one buffer, where their rows can be prefetched far ahead.

A vertex that is neither a hub nor cached keeps no aggregates. It is scanned whenever any of its
inputs has changed.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import Totals, TotalsTable, extrema, relation_of
from graphtide.dataflow.operators.aggregators.messages import (
    RUN,
    Inbox,
    absent,
    bytes_read,
    message_at,
    prefetch_bytes,
    prefetch_rows,
    prefetch_wide,
    tag_of,
    touch,
    touch_row,
)
from graphtide.dataflow.operators.aggregators.shapes import as_one_line, is_one_line
from graphtide.dataflow.operators.cache_candidates import Nominees, nominate
from graphtide.graph.adjacency.cells import (
    NARROW_TAG_BITS,
    NARROW_TAG_MASK,
    WIDE,
    Adjacency,
    attributes_at,
    entry_at,
    length_of,
    prefetch_block,
    start_of,
    stride_of,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.number_sets import Members, is_member, prefetch_member
from graphtide.graph.rows import Versions, has_undo, published_address, write_row, write_wide_rows
from graphtide.graph.views import OWNED
from graphtide.kernels.atomics import fence
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    address_of,
    aligned_zeros,
    convert,
    first_lanes,
    load_at,
    load_words,
    number_at,
    prefetch,
    prefetch_near,
    prefetch_row,
    put_at,
    size_of,
    splat,
    stack_space,
    store,
    store_at,
)
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation, Functions
from graphtide.model.update import GROUP, Group, UpdateProgram, empty_group, run_update, type_of
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Bytes, Float64s, Floats, Int64s

_OWN_ROWS_AHEAD = 4  # one that was fetched for the whole group would have left the TLB again
WRITTEN_AT_ONCE = 12
_WORD = np.int64(0)  # as an example of the type
_WORD_MASK = 2**32 - 1  # factors that are known to fit it take a cheaper multiplication


class LayerInputs(NamedTuple):
    """What a layer's outputs are computed from."""

    weights: Weights
    lists: Adjacency
    versions: Versions


class Folding(NamedTuple):
    """What `recompute` knows of the vertices."""

    flags: Bytes  # or none, if all that it is given are owned
    ids: Int64s
    keepers: Members  # of aggregates
    nominees: Nominees
    edition: int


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
def copy_narrow_cells(lists: Adjacency, block: int, cells: range, target: int) -> None:
    """As entries, `LANES` at a time, to an address. They must have no payload."""
    cell = cells.start
    while cell < cells.stop:
        words = load_words(lists.words, start_of(block) + cell, first_lanes(cells.stop - cell))
        numbers = words >> splat(NARROW_TAG_BITS) << splat(NUMBER_SHIFT)
        tags = (words & splat(NARROW_TAG_MASK)) << splat(COPY_BITS)
        store_at(target, cell - cells.start, numbers | tags | splat(1))
        cell += LANES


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
    inbox, degree = scratch.inbox, cells.stop - cells.start
    if aggregation.plain_tags > NARROW_TAG_MASK and not block & WIDE:
        filled = scratch.ends[np.uint64(member)]
        if lists.payload == 0:
            copy_narrow_cells(lists, block, cells, address_of(inbox.entries, filled))
        for cell in range(cells.start, cells.stop if lists.payload else 0):
            fence()  # or LLVM would use gathers, which are slower
            at = np.uint64(filled + cell - cells.start)
            inbox.entries[at] = entry_at(lists, block & ~WIDE, cell)
            if aggregation.functions is not None:
                inbox.attributes[at] = attributes_at(lists, block & ~WIDE, cell)
        scratch.ends[np.uint64(member + 1)] = filled + degree
        scratch.copies[np.uint64(member)] = degree
        return degree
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
def fetch_lists(lists: Adjacency, vertices: Int64s) -> None:
    """Start fetching their short lists."""
    for vertex in vertices:
        prefetch(lists.heads, vertex)
    for vertex in vertices:
        prefetch_block(lists, _short_list(lists, vertex), 1 << lists.short_order)


@inline
def collect_lists(aggregation: Aggregation, lists: Adjacency, count: int, scratch: Scratch) -> None:
    """Fill the buffer with the short lists of the first `count` of `scratch.vertices`."""
    vertices = scratch.vertices[:count]
    fetch_lists(lists, vertices)
    for member in range(count):
        block = _short_list(lists, vertices[member])
        collect(aggregation, lists, block, range(length_of(block)), scratch, member)


@inline
def entries_of(aggregation: Aggregation, scratch: Scratch, members: range) -> range:
    """Where these members' entries are in the buffer."""
    ends, relations = scratch.ends, aggregation.relations
    return range(ends[members.start * relations], ends[members.stop * relations])


@inline
def locate(aggregation: Aggregation, rows: Floats, scratch: Scratch, span: range) -> None:
    """Set the addresses of these entries' current rows."""
    entries, addresses = address_of(scratch.inbox.entries, 0), address_of(scratch.inbox.rows, 0)
    first, stride = splat(address_of(rows, 0)), splat(rows.strides[0] & _WORD_MASK)
    for i in range(span.start, span.stop, LANES):
        numbers = load_at(entries, i, np.int64(0)) >> splat(NUMBER_SHIFT) & splat(_WORD_MASK)
        store_at(addresses, i, first + numbers * stride)
    if aggregation.has_offsets:  # looking them up would slow a plain scan by up to a tenth
        for i in span:
            tag = tag_of(scratch.inbox.entries[np.uint64(i)])
            scratch.inbox.rows[np.uint64(i)] += aggregation.offset_of[tag]


@inline
def prefetch_first(aggregation: Aggregation, scratch: Scratch, span: range) -> None:
    """Start fetching the rows that `reduce` begins with."""
    first = range(span.start, min(span.stop, span.start + RUN))
    prefetch_rows(scratch.inbox, first, bytes_read(aggregation))


@inline
def _short_list(lists: Adjacency, vertex: int) -> int:
    """Its block. A hub's head, which no caller should pass, must not be taken for an address."""
    return max(0, lists.heads[vertex])


@inline
def _prefetch_slot(versions: Versions, inbox: Inbox, i: int) -> None:
    prefetch_near(address_of(versions.slots, inbox.entries[np.uint64(i)] >> NUMBER_SHIFT))


@inline
def _locate_published(
    aggregation: Aggregation, versions: Versions, scratch: Scratch, member: int
) -> int:
    """Set each `published_address` of its entries. Returns their `_sum_of_slots` at that time.

    It has no branch on a slot, since a wrong guess would wait for that one's fetch alone.
    """
    inbox, total, stride = scratch.inbox, 0, versions.rows.strides[0]
    first = address_of(versions.rows, 0)
    to_log = address_of(versions.undo, -1) - first
    for i in entries_of(aggregation, scratch, range(member, member + 1)):
        _prefetch_slot(versions, inbox, i + RUN)
        entry = inbox.entries[np.uint64(i)]
        vertex = entry >> NUMBER_SHIFT
        slot = versions.slots[np.uint64(vertex)] + 0  # as an int64
        is_logged = -slot >> 63
        address = first + (to_log & is_logged) + (slot | vertex & ~is_logged) * stride
        address += aggregation.offset_of[tag_of(entry)] if aggregation.has_offsets else 0
        inbox.rows[np.uint64(i)], total = address, total + slot
        fence()
    return total


@inline
def _sum_of_slots(
    aggregation: Aggregation, versions: Versions, scratch: Scratch, member: int
) -> int:
    """It grows whenever one of its senders' rows moves, since a slot only ever changes from 0."""
    total = 0
    for i in entries_of(aggregation, scratch, range(member, member + 1)):
        total += versions.slots[np.uint64(scratch.inbox.entries[np.uint64(i)] >> NUMBER_SHIFT)]
        fence()  # or LLVM would use gathers
    return total


@inline
def reduce(
    aggregation: Aggregation, scratch: Scratch, member: int, own: int, totals: Totals, row: int
) -> None:
    """Add one member's entries to a row of totals, given the address of the receiver's row."""
    inbox = scratch.inbox
    for relation in range(aggregation.relations):
        at = member * aggregation.relations + relation
        span = range(scratch.ends[np.uint64(at)], scratch.ends[np.uint64(at + 1)])
        aggregators.add(aggregation, totals, row, relation, own, inbox, span)
        if scratch.copies[np.uint64(at)] > span.stop - span.start:
            for i in span:
                more = (inbox.entries[i] & MAX_COPIES) - 1
                if more:
                    old, new = absent(message_at(inbox, i)), message_at(inbox, i)
                    aggregators.change(aggregation, totals, row, relation, own, old, new, more)


@inline
def stage(
    aggregation: Aggregation,
    update: UpdateProgram,
    totals: Totals,
    row: int,
    own: int,
    group: Group,
    into: int,
) -> None:
    """Ready a member for its update, from a row of totals and the address of its own row."""
    staged, types, _ = group
    aggregators.finish(aggregation, totals, row, own, types[into], staged, into)
    stage_own(aggregation, update, own, staged, into)


@inline
def stage_own(
    aggregation: Aggregation, update: UpdateProgram, own: int, staged: Float64s, into: int
) -> None:
    """The half of `stage` that is not the aggregates."""
    for column in range(0, update.read_width, LANES):
        lanes = load_at(own, column, aggregation.identity)
        store(staged, into, update.own_column + column, convert(lanes, np.float64))


@inline
def type_at(weights: Weights, ids: Int64s, vertex: int) -> int:
    """A plain graph's ids are not looked at, which would be a cache miss."""
    return type_of(weights.update, ids[vertex]) if len(weights.update.routines) > 1 else 0


@kernel
def compute_group(inputs: LayerInputs, count: int, scratch: Scratch, as_published: bool) -> None:
    """Set `scratch.outputs` for the first `count` of `scratch.vertices`, whose lists are short.

    Their types are in `scratch.group`.
    With `as_published`, other threads may be writing the rows: see `graphtide.graph.rows`.
    """
    aggregation = inputs.weights.aggregation
    if is_one_line(aggregation):
        _stage_lists(as_one_line(aggregation), inputs, count, scratch, as_published)
    else:
        _stage_lists(aggregation, inputs, count, scratch, as_published)
    run_update(inputs.weights.update, scratch.group, count, scratch.outputs)


@inline
def _own_bytes(functions: Functions | None, aggregation: Aggregation, update: UpdateProgram) -> int:
    """About how many of its own row a vertex needs. Attention's query follows its message."""
    width = update.read_width
    if functions is not None:
        width = max(width, aggregation.row_width + functions.heads * functions.key_width)
    return width * size_of(aggregation.identity)  # type: ignore[no-any-return]


@inline
def _touch_lists(lists: Adjacency, versions: Versions, vertices: Int64s, own_bytes: int) -> None:
    """And the vertices' own rows."""
    for vertex in vertices:
        touch_row(lists.heads, vertex)
        touch(address_of(versions.rows, vertex), own_bytes)
    for vertex in vertices:
        block = _short_list(lists, vertex)
        touch(
            address_of(lists.words, start_of(block)), 4 * length_of(block) * stride_of(lists, block)
        )


@inline
def _stage_lists(
    aggregation: Aggregation, inputs: LayerInputs, count: int, scratch: Scratch, as_published: bool
) -> None:
    (weights, lists, versions), vertices = inputs, scratch.vertices[:count]
    own_bytes = _own_bytes(aggregation.functions, aggregation, weights.update)
    if aggregation.row_width > LANES:
        _touch_lists(lists, versions, vertices, own_bytes)
    for vertex in vertices[:_OWN_ROWS_AHEAD]:
        prefetch_bytes(address_of(versions.rows, vertex), own_bytes)
    collect_lists(aggregation, lists, count, scratch)
    span = entries_of(aggregation, scratch, range(count))
    located, slot_sums = 0, stack_space()  # by member
    if as_published and has_undo(versions):
        for i in range(min(RUN, span.stop)):
            _prefetch_slot(versions, scratch.inbox, i)
    else:
        locate(aggregation, versions.rows, scratch, span)
        for member in range(count):
            put_at(slot_sums, member, _WORD)
        located = count
    for member in range(count):
        # No further ahead than rows are fetched, so that the slots are still near afterwards.
        fetched = scratch.ends[np.uint64((member + 1) * aggregation.relations)] + RUN
        while (
            located < count and scratch.ends[np.uint64(located * aggregation.relations)] < fetched
        ):
            put_at(slot_sums, located, _locate_published(aggregation, versions, scratch, located))
            located += 1
        if member == 0:
            prefetch_first(aggregation, scratch, span)
        later = vertices[np.uint64(min(member + _OWN_ROWS_AHEAD, count - 1))]
        prefetch_bytes(address_of(versions.rows, later), own_bytes)
        own, slots = (
            address_of(versions.rows, vertices[member]),
            number_at(slot_sums, member, _WORD),
        )
        if as_published and has_undo(versions):
            own = published_address(versions, vertices[member])
        while True:
            fence()
            aggregators.clear(aggregation, scratch.totals, 0)
            reduce(aggregation, scratch, member, own, scratch.totals, 0)
            stage(aggregation, weights.update, scratch.totals, 0, own, scratch.group, member)
            fence()
            if not (as_published and has_undo(versions)):
                break
            read, own = own, published_address(versions, vertices[member])
            if own == read and _sum_of_slots(aggregation, versions, scratch, member) == slots:
                break
            slots = _locate_published(aggregation, versions, scratch, member)


@inline
def choose_group(
    weights: Weights, folding: Folding, vertices: Int64s, places: range, scratch: Scratch
) -> tuple[int, int]:
    """Make members of the first that are owned and keep no aggregates.

    Returns how many they are, and the place at which to go on.
    """
    flags, keepers, count, i = folding.flags, folding.keepers, 0, places.start
    while i < places.stop and count < GROUP:
        later = vertices[min(i + GROUP, len(vertices) - 1)]
        prefetch(flags, min(later, len(flags)))
        prefetch_member(keepers, later)
        scratch.vertices[count] = vertices[i]
        scratch.group.types[count] = type_at(weights, folding.ids, vertices[i])
        is_owned = len(flags) == 0 or flags[vertices[i]] == OWNED
        count += is_owned & (not is_member(keepers, vertices[i]))
        i += 1
    return count, i


@inline
def write_rows(outputs: Versions, thread: int, vertices: Int64s, rows: Floats) -> None:
    """Set the vertices' outputs to the first of these."""
    is_wide = rows.strides[0] > 2 * CACHE_LINE_BYTES
    for vertex in vertices:
        prefetch(outputs.slots, vertex)
        if is_wide:
            touch_row(outputs.rows, vertex)
        else:
            prefetch_row(outputs.rows, vertex)
    for i in range(len(vertices) * (not is_wide)):
        write_row(outputs, thread, vertices[i], rows, i)
    for first in range(0, len(vertices) * is_wide, WRITTEN_AT_ONCE):
        some = vertices[first : first + WRITTEN_AT_ONCE]
        for vertex in some:
            prefetch_wide(outputs.rows, vertex)
        write_wide_rows(outputs, thread, some, rows[first:])


@kernel
def recompute(
    work: Work,
    inputs: LayerInputs,
    folding: Folding,
    vertices: Int64s,
    scratch: Scratch,
    outputs: Versions,
) -> tuple[int, int]:
    """Write the outputs of those vertices that are owned and keep no aggregates.

    Returns how many those were, and how many entries they had.
    """
    computed = scanned = 0
    for some in claims(work):
        i = some.start
        while i < some.stop:
            count, i = choose_group(inputs.weights, folding, vertices, range(i, some.stop), scratch)
            compute_group(inputs, count, scratch, False)
            write_rows(outputs, work.thread, scratch.vertices[:count], scratch.outputs)
            nominate(folding.nominees, inputs.lists, scratch.vertices[:count], folding.edition)
            computed += count
            scanned += scratch.ends[count * inputs.weights.aggregation.relations]
    return computed, scanned


@inline
def _stage_totals(
    aggregation: Aggregation,
    update: UpdateProgram,
    own_rows: Floats,
    totals: Totals,
    rows: Int64s,
    vertices: Int64s,
    group: Group,
) -> None:
    for i in range(len(rows)):
        prefetch_row(own_rows, vertices[i])
        prefetch(totals.counts, rows[i] * (aggregation.relations + 1))
        aggregators.prefetch_sums(aggregation, totals, rows[i])
        extrema.prefetch_state(aggregation, totals.maxima, rows[i])
    for i in range(len(rows)):
        stage(aggregation, update, totals, rows[i], address_of(own_rows, vertices[i]), group, i)


@kernel
def compute_hubs(
    weights: Weights,
    own_rows: Floats,
    ids: Int64s,
    totals: Totals,
    rows: Int64s,
    vertices: Int64s,
    scratch: Scratch,
) -> None:
    """Set `scratch.outputs` for up to `GROUP` vertices, from these rows of `totals`."""
    aggregation, update, group = weights.aggregation, weights.update, scratch.group
    for i in range(len(rows)):
        group.types[i] = type_at(weights, ids, vertices[i])
    if is_one_line(aggregation):
        _stage_totals(as_one_line(aggregation), update, own_rows, totals, rows, vertices, group)
    else:
        _stage_totals(aggregation, update, own_rows, totals, rows, vertices, group)
    run_update(update, group, len(rows), scratch.outputs)
