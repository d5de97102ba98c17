"""Reading hubs' lists, region by region. A large hub is divided among threads, in *pieces*.

A *scan* reads everything, and sets all of a hub's state. A *repair* only ranks the strips that have
a lost maximum, one after another, and skips the regions that are unlikely to hold it. Their bounds
then go into the floor, so if it has skipped the wrong one, the maximum is still lost.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import DEGREE, Totals
from graphtide.dataflow.operators.aggregators.extrema import candidate, identity_of, raise_to
from graphtide.dataflow.operators.aggregators.messages import RUN, message_at
from graphtide.dataflow.operators.aggregators.runners_up import (
    PLACES,
    Rankings,
    RunnersUp,
    lost_lanes,
    merged,
    ranked,
    ranking_at,
    set_ranking,
    trimmed,
    vacant,
    with_floor,
)
from graphtide.dataflow.operators.hub_state import HubState, bound_of, has_bounds, region_order
from graphtide.dataflow.operators.scan import (
    LayerInputs,
    Scratch,
    collect,
    entries_of,
    locate,
    prefetch_first,
    reduce,
)
from graphtide.graph.adjacency.cells import (
    Adjacency,
    count_segments,
    half_of,
    length_of,
    prefetch_block,
    prefetch_list,
)
from graphtide.graph.adjacency.entries import MAX_COPIES
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    Lanes,
    address_of,
    any_lane,
    load,
    maximum,
    minimum,
    prefetch,
    prefetch_at,
    size_of,
    splat_like,
    store,
    where,
)
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.model.update import GROUP
from graphtide.protocol.arrays import Bools, Floats, Int64s

_ROWS_OF_A_THREAD = 8  # it uses one, and the rest keep others off its cache lines
_MOST_REGIONS_REPAIRED = 2 * PLACES * LANES  # of one strip and piece. More are left to more threads


class Pieces(NamedTuple):
    """Equal parts of some hubs' lists. All but `hubs` are by hub."""

    hubs: Int64s  # by piece
    slots: Int64s
    counts: Int64s  # powers of two
    firsts: Int64s
    first_rows: Int64s  # of the findings. A hub of one piece uses its thread's row instead
    done: Int64s
    are_lost: Bools  # afterwards


class Findings(NamedTuple):
    """What pieces have found, until their hub's last is done."""

    totals: Totals
    rankings: Rankings


class _Piece(NamedTuple):
    slot: int
    head: int
    row: int  # of the findings
    first_segment: int
    regions: int
    region_length: int  # in segments. A scan that sets no bounds takes them all as one
    first_bound: int  # or -1, if the hub has none


def cut_into_pieces(slots: Int64s, counts: Int64s, threads: int) -> tuple[Pieces, int]:
    """So many pieces of each of these hubs, and how many rows of findings they need."""
    rows = counts * (counts > 1)
    ends = threads * _ROWS_OF_A_THREAD + rows.cumsum()
    hubs, firsts = np.arange(len(slots)).repeat(counts), counts.cumsum() - counts
    results = np.zeros_like(counts), np.zeros(len(slots), np.bool_)
    return Pieces(hubs, slots, counts, firsts, ends - rows, *results), int(ends[-1])


@inline
def _strip_at(aggregation: Aggregation, cell: int) -> tuple[int, int, int]:
    """The relation, the extreme and the first column of the strip at a cell of the maxima."""
    number = cell // aggregation.width
    extreme = number & aggregation.extremes - 1
    return number >> aggregation.extremes - 1, extreme, cell - number * aggregation.width


@inline
def _identity_at(aggregation: Aggregation, cell: int) -> Lanes:
    return identity_of(aggregation, _strip_at(aggregation, cell)[1])


@inline
def _collect_group(
    inputs: LayerInputs, head: int, halves: range, first_cell: int, scratch: Scratch
) -> tuple[int, int, int, int]:
    """Fill the buffer from these halves of segments, beginning at a cell of the first.

    A member is a block, or a part of a crowded one. With one relation, all become one member,
    so that no run of messages ends with its block.
    Returns how many members there are, their copies, and the half and the cell to go on with.
    """
    aggregation, lists = inputs.weights.aggregation, inputs.lists
    half, members, copies = halves.start, 0, 0
    for each in halves:
        prefetch_block(lists, half_of(lists, head, each >> 1, each & 1), 1 << lists.short_order)
    while half < halves.stop and members < GROUP:
        block = half_of(lists, head, half >> 1, half & 1)
        cells = range(first_cell, min(length_of(block), first_cell + (1 << lists.short_order)))
        if len(cells):
            copies += collect(aggregation, lists, block, cells, scratch, members)
            members += 1
        is_done = cells.stop == length_of(block)
        half, first_cell = half + is_done, 0 if is_done else cells.stop
    if aggregation.relations == 1:
        for member in range(1, members):
            scratch.copies[0] += scratch.copies[member]
        scratch.ends[1], members = scratch.ends[members], min(members, 1)
    return members, copies, half, first_cell


@inline
def _prefetch_strip(aggregation: Aggregation, scratch: Scratch, i: int, column: int) -> None:
    size = size_of(aggregation.identity)
    for line in range(0, LANES * size, CACHE_LINE_BYTES):
        prefetch_at(scratch.inbox.rows[np.uint64(i)] + column * size + line)


@inline
def _rank_group(
    aggregation: Aggregation, scratch: Scratch, members: int, found: Rankings, row: int, cell: int
) -> Lanes:
    """Rank one strip of the buffer's messages. Returns their maximum."""
    (relation, extreme, column), inbox = _strip_at(aggregation, cell), scratch.inbox
    ranking, largest = ranking_at(found, row, cell), identity_of(aggregation, extreme)
    for i in range(min(RUN, scratch.ends[members * aggregation.relations])):
        _prefetch_strip(aggregation, scratch, i, column)
    for member in range(members):
        span = member * aggregation.relations + relation
        for i in range(scratch.ends[span], scratch.ends[span + 1]):
            _prefetch_strip(aggregation, scratch, i + RUN, column)
            lanes = candidate(aggregation, message_at(inbox, i), extreme, column)
            ranking, largest = ranked(ranking, lanes), maximum(lanes, largest)
            for _ in range(1, min(inbox.entries[np.uint64(i)] & MAX_COPIES, PLACES)):
                ranking = ranked(ranking, lanes)
    set_ranking(found, row, cell, ranking)
    return largest


@inline
def _read_region(
    inputs: LayerInputs,
    state: HubState,
    piece: _Piece,
    region: int,
    cells: range,
    found: Findings,
    scratch: Scratch,
    is_repair: bool,
) -> int:
    """Rank these strips and make their bounds exact. Returns how many messages there were."""
    aggregation, rows = inputs.weights.aggregation, inputs.versions.rows
    half = 2 * (piece.first_segment + region * piece.region_length)
    stop, first_cell, count, is_first = half + 2 * piece.region_length, 0, 0, True
    while half < stop:
        group = _collect_group(inputs, piece.head, range(half, stop), first_cell, scratch)
        members, copies, half, first_cell = group
        span = entries_of(aggregation, scratch, range(members))
        locate(aggregation, rows, scratch, span)
        if not is_repair:
            prefetch_first(aggregation, scratch, span)
            found.totals.counts[piece.row, DEGREE] += copies
            own = address_of(rows, state.vertices[piece.slot])
            for member in range(members):
                reduce(aggregation, scratch, member, own, found.totals, piece.row)
        for cell in range(cells.start, cells.stop, LANES):
            largest = _rank_group(aggregation, scratch, members, found.rankings, piece.row, cell)
            if piece.first_bound >= 0 and is_first:
                store(state.bounds, piece.first_bound + region, cell, largest)
            elif piece.first_bound >= 0:
                raise_to(state.bounds, piece.first_bound + region, cell, largest)
        count, is_first = count + span.stop, False
    return count


@inline
def _least_promising(bounds: Floats, piece: _Piece, cell: int, floor: Lanes, gate: Lanes) -> Lanes:
    """The lowest bound whose region a repair reads. One above the floor is certainly stale."""
    highest = vacant(gate)
    for row in range(piece.first_bound, piece.first_bound + piece.regions):
        bound = load(bounds, row, cell)
        highest = ranked(highest, where(bound > floor, gate, bound))
    return highest.floor


@inline
def _skips(
    state: HubState, piece: _Piece, region: int, cell: int, least: Lanes, found: Rankings
) -> bool:
    """Whether a repair leaves out a region. If so, the floor is raised to cover it."""
    old, new = ranking_at(state.rankings, piece.slot, cell), ranking_at(found, piece.row, cell)
    bound = maximum(old.first, old.floor)
    if piece.first_bound >= 0:
        bound = minimum(load(state.bounds, piece.first_bound + region, cell), bound)
    if any_lane(lost_lanes(old) & (bound >= least) & (bound > new.floor)):
        return False
    set_ranking(found, piece.row, cell, with_floor(new, bound))
    return True


@inline
def _read_piece(
    inputs: LayerInputs,
    state: HubState,
    piece: _Piece,
    found: Findings,
    scratch: Scratch,
    is_repair: bool,
) -> tuple[int, int]:
    """Set its row of the findings. Returns how many segments and messages it read."""
    aggregation, width = inputs.weights.aggregation, state.gates.shape[1]
    segments = messages = 0
    aggregators.clear(aggregation, found.totals, piece.row)
    for cell in range(0, width, LANES):
        set_ranking(found.rankings, piece.row, cell, vacant(_identity_at(aggregation, cell)))
    for cell in range(0, width if is_repair else 1, LANES):
        cells, least, read = range(width), identity_of(aggregation, 1), 0
        if is_repair:
            cells, old = range(cell, cell + LANES), ranking_at(state.rankings, piece.slot, cell)
            if not any_lane(lost_lanes(old)):
                continue
            if piece.first_bound >= 0:
                gate = load(state.gates, piece.slot, cell)
                least = _least_promising(state.bounds, piece, cell, old.floor, gate)
        for region in range(piece.regions):
            least = least if read < _MOST_REGIONS_REPAIRED else splat_like(least, np.inf)
            if is_repair and _skips(state, piece, region, cell, least, found.rankings):
                continue
            messages += _read_region(inputs, state, piece, region, cells, found, scratch, is_repair)
            read += 1
        segments += read * piece.region_length
    return segments, messages


@inline
def _better(old: RunnersUp, new: RunnersUp) -> RunnersUp:
    """In a lane that was not lost, a repair may have learnt less than was known."""
    keeps = (old.first >= old.floor) & (new.floor >= old.floor)
    first, second = where(keeps, old.first, new.first), where(keeps, old.second, new.second)
    third, floor = where(keeps, old.third, new.third), where(keeps, old.floor, new.floor)
    return RunnersUp(first, second, third, floor)


@inline
def _join(
    aggregation: Aggregation,
    state: HubState,
    piece: _Piece,
    found: Findings,
    rows: range,
    is_repair: bool,
) -> bool:
    """Set a hub's state from all its pieces' findings. Says whether a maximum is still lost."""
    slot, is_large, is_lost = piece.slot, piece.first_bound >= 0, False
    if not is_repair:
        state.is_large[slot : slot + 1] = is_large
        aggregators.clear(aggregation, state.totals, slot)
        for row in rows:
            aggregators.merge(aggregation, state.totals, slot, found.totals, row)
    for cell in range(0, state.gates.shape[1], LANES):
        identity, old = _identity_at(aggregation, cell), ranking_at(state.rankings, slot, cell)
        if is_repair and not any_lane(lost_lanes(old)):
            continue
        new, mean_floor = vacant(identity), splat_like(identity, 0.0)
        for row in rows:
            part = ranking_at(found.rankings, row, cell)
            new = merged(new, part)
            mean_floor = mean_floor + part.floor * splat_like(identity, 1 / len(rows))
        gate = minimum(mean_floor, new.floor)
        if is_repair and is_large:
            gate = load(state.gates, slot, cell)
        new = trimmed(with_floor(new, gate), identity)
        new = _better(old, new) if is_repair else new
        set_ranking(state.rankings, slot, cell, new)
        floor = load(state.rankings.floors, slot, cell)
        store(state.gates, slot, cell, gate if is_large else floor)
        is_lost |= any_lane(lost_lanes(new))
    return is_lost


@inline
def _prefetch_lists(lists: Adjacency, state: HubState, pieces: Pieces, some: range) -> None:
    for i in some:
        prefetch(lists.heads, state.vertices[pieces.slots[pieces.hubs[i]]])
    for i in some:
        prefetch_list(lists, lists.heads[state.vertices[pieces.slots[pieces.hubs[i]]]], RUN)


@kernel
def read_pieces(
    work: Work,
    inputs: LayerInputs,
    state: HubState,
    pieces: Pieces,
    found: Findings,
    scratch: Scratch,
    is_repair: bool,
) -> tuple[int, int]:
    """Scan or repair some hubs. Returns how many segments and messages it read."""
    aggregation, lists, segments, messages = inputs.weights.aggregation, inputs.lists, 0, 0
    for some in claims(work):
        _prefetch_lists(lists, state, pieces, some)
        for i in some:
            hub = pieces.hubs[i]
            slot, count, place = pieces.slots[hub], pieces.counts[hub], i - pieces.firsts[hub]
            head = lists.heads[state.vertices[slot]]
            row = pieces.first_rows[hub] if count > 1 else work.thread * _ROWS_OF_A_THREAD
            length = count_segments(head) // count
            first, is_large = place * length, has_bounds(lists, head) and aggregation.extremes > 0
            step = min(length, 1 << region_order(lists)) if is_large or is_repair else length
            bound = bound_of(lists, head, first) if is_large else -1
            piece = _Piece(slot, head, row + place, first, length // step, step, bound)
            read = _read_piece(inputs, state, piece, found, scratch, is_repair)
            segments, messages = segments + read[0], messages + read[1]
            if count == 1 or fetch_add(pieces.done, hub, 1) == count - 1:
                rows = range(row, row + count)
                pieces.are_lost[hub] = _join(aggregation, state, piece, found, rows, is_repair)
    return segments, messages
