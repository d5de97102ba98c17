"""Turning removals that do not name a copy into removals that do.

A removal of the oldest copy, or of all copies, is *open*: it does not know the payload, by which a
hub's list is hashed. So the copies are sought in the shorter list of the edge's two ends, which is
nearly always one block. Each list is read once, however many edges are sought in it.

What such a removal takes depends on the records before it. So all records of those edges are
replayed in order, on counts. Their additions stay as they are, and their removals are replaced by
exact ones, to be applied afterwards. See journal/open-removals.md.

Most edges have only one record in a slice, and a short list at one end. Such a *lone* removal needs
no replay: it is given the time of its copy, and stays where it is.

An edge may have any number of copies. If they are too many to replay at once, they are read a slice
at a time. More copies can only spare a copy from removals that take one, so the replay of a slice
shows which of its copies may still matter. Those are no more than the records, and are kept for the
next slice. Of the others, those that are cleared go at once.

A *group* is the arcs from one vertex into another, of one kind and either side. It is known by the
index of one of its records. A *row* is a stored cell of a group, or one of its records.
"""

from collections.abc import Generator
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import EITHER_SIDE, NO_ARCS, Arcs, arc_of
from graphtide.graph.adjacency.cells import (
    Adjacency,
    attributes_at,
    entry_at,
    is_hashed,
    length_of,
    prefetch_list,
)
from graphtide.graph.adjacency.entries import (
    COPY_BITS,
    MAX_COPIES,
    NUMBER_SHIFT,
    TAG_BITS,
    Arc,
    copy_attributes,
)
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.adjacency.ranking import TIME_WORDS
from graphtide.graph.adjacency.walks import EVERY_LIST, Walk, find_blocks, walk_blocks
from graphtide.graph.columns import distinct
from graphtide.graph.records import LOOP_SHIFT, TAG_MASK
from graphtide.graph.retention.times import put_time, time_at, time_of, times_in
from graphtide.graph.widths import Widths
from graphtide.kernels.atomics import compare_and_swap, fetch_add, peek
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import number_at, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Bytes, Int64s

EXACT, OLDEST, EVERY = range(3)  # which copies a record is for

CELLS_IN_A_SLICE = 1 << 15  # for each core, without attributes. As a row, each takes 250 bytes

_RECORDS_AT_ONCE = 1 << 12
_RECORDS_FOR_A_THREAD = 1 << 14  # at least, whose groups it sorts and replays
_FOUND_AT_ONCE = 64  # places that a thread takes, so that no two write to one cache line
_AHEAD = 32
_LISTS_AHEAD = 8
_CELLS_PREFETCHED = 48
_HINT_BITS = 6
_HINT_MASK = (1 << _HINT_BITS) - 1
_NO_COPY = 1 << 62
_LEVELS = 3  # of counts
_LEVEL_BITS = 6
_SINGLY, _CLEARED = range(2)  # the ways in which a copy goes


class Placed(NamedTuple):
    """Some records, as arcs. An open removal has the earliest time that has not expired."""

    arcs: Arcs
    step: int  # arcs for each record. The second, if it has copies, is the reverse of the first
    matches: Bytes  # by record: `EXACT`, `OLDEST` or `EVERY`
    are_counted: Bools  # by record: whether it counts as missed if its arc comes to nothing


class _Groups(NamedTuple):
    placed: Placed
    is_symmetric: bool  # or else each list is decided by itself, and no record has a twin
    lists: Adjacency
    table: Int64s  # a hash table of the groups, with -1 in its free cells
    group_of: Int64s  # by record, or -1
    sought: Int64s  # by group: the list to search, and then a few bits of the other end's number


class _Replay(NamedTuple):
    """Rows are sorted by group, attributes and time. Equal ones count at the first's place."""

    rows: Arcs  # with groups in place of vertices. The stored come first
    times: Int64s  # by row
    order: Int64s  # the row at each place
    places: Int64s  # by row: where it is counted
    spans: Int64s  # [rows, 2], by row: the places that it looks at, if it is an open removal
    counts: Int64s  # [_LEVELS, rows, sides]: of copies at a place, and in runs of places
    taken: Int64s  # [ways, rows, sides], by place
    losses: Int64s  # [ways, rows], by row: the outcome


class _Outcome(NamedTuple):
    """Of the replay of some groups."""

    records: Int64s
    rows: Arcs  # the stored, and then one for each record
    losses: Int64s
    missed: int


def resolve(
    placed: Placed,
    lists: Lists,
    widths: Widths,
    pool: Pool,
    *,
    is_symmetric: bool,
) -> Generator[Arcs, None, tuple[Arcs, int]]:
    """The removals that are to follow what it leaves in `placed`, and how many found nothing.

    If they would be very many, it first yields most of them, in slices that are made at once.
    """
    count = len(placed.matches)
    table = np.full(2 << int(np.count_nonzero(placed.matches)).bit_length(), -1)
    groups = _Groups(placed, is_symmetric, lists.adjacency, table, *np.zeros((2, count), np.int64))
    pool.share(count, _RECORDS_AT_ONCE, _enter, groups)
    are_lone, space = np.ones(count, np.bool_), np.empty((pool.cores, _RECORDS_AT_ONCE), np.int64)
    pool.share(count, _RECORDS_AT_ONCE, _look_up, groups, are_lone)
    if not any(pool.share(count, _RECORDS_AT_ONCE, _date_lone, groups, are_lone, space)):
        return NO_ARCS, 0
    stored = _stored_copies(groups, pool, CELLS_IN_A_SLICE * pool.cores // lists.arc_size)
    if stored is None:
        stored = yield from _copies_that_matter(groups, lists, widths, pool)
    gone, missed = [], 0
    for outcome in _outcomes(groups, stored, widths, pool):
        gone.append(_removals(groups, outcome.rows, outcome.losses.sum(axis=0)))
        _drop_removals(groups, outcome.records)
        missed += outcome.missed
    return Arcs.join(*gone), missed


def compile_sifting(lists: Adjacency) -> None:
    """Only very many copies need that kernel, so no small trial would load it."""
    none, arcs = np.zeros(0, np.int64), Arcs.empty(0, lists.payload)
    placed = Placed(arcs, 1, np.zeros(0, np.uint8), np.zeros(0, np.bool_))
    _sift(_Groups(placed, True, lists, none, none, none), arcs, arcs)


def _outcomes(groups: _Groups, found: Arcs, widths: Widths, pool: Pool) -> list[_Outcome]:
    """What the records would do, if just these copies were stored."""
    (arcs, step, *_), group_of = groups.placed, groups.group_of

    def decide(some: slice) -> _Outcome:
        records = np.flatnonzero((some.start <= group_of) & (group_of < some.stop))
        are_theirs = (some.start <= found.vertices) & (found.vertices < some.stop)
        stored = found.select(are_theirs & (found.copies != 0))
        written = (each.take(records * step, axis=0) if len(each) else each for each in arcs[1:])
        replay = _sorted(Arcs.join(stored, Arcs._make([group_of[records], *written])), widths)
        missed = _replay(replay, widths.attributes, groups, records)
        return _Outcome(records, replay.rows, replay.losses, missed)

    size = max(_RECORDS_FOR_A_THREAD, -(-len(group_of) // pool.cores))
    return pool.map(len(group_of), size, decide)


def _removals(groups: _Groups, rows: Arcs, losses: Int64s) -> Arcs:
    gone = Arcs.empty(2 * int(np.count_nonzero(losses)), groups.lists.payload)
    _list_removals(groups, rows, losses, gone)
    return gone


def _stored_copies(groups: _Groups, pool: Pool, most: int) -> Arcs | None:
    """As rows, among which are unused places with no copies.

    None if there are over `most`, besides two for each group.
    """
    sought = np.sort(groups.sought.compress(groups.sought != 0))
    firsts = np.flatnonzero(np.diff(sought >> _HINT_BITS, prepend=0))
    masks = np.bitwise_or.reduceat(1 << (sought & _HINT_MASK), firsts)
    walk, room = walk_blocks(pool, groups.lists, sought[firsts] >> _HINT_BITS), 2 * len(sought)
    while room <= 2 * len(sought) + most:
        room += _FOUND_AT_ONCE * pool.cores
        found, used = Arcs.empty(room, groups.lists.payload), np.zeros(1, np.int64)
        found.copies.fill(0)
        pool.share(walk.steps, walk.grain, _search, walk, masks, groups, found, used)
        if used[0] <= room:
            return found
        room = used[0]
    return None


def _copies_that_matter(
    groups: _Groups, lists: Lists, widths: Widths, pool: Pool
) -> Generator[Arcs, None, Arcs]:
    """As `_stored_copies`, with only those that removals of one copy take. Yields the cleared."""
    kept = Arcs.empty(0, widths.payload)
    sought = distinct(groups.sought.compress(groups.sought != 0) >> _HINT_BITS)
    for arcs in lists.arcs_in_slices(sought, for_a_core=CELLS_IN_A_SLICE):
        found = Arcs.empty(2 * len(arcs.copies), widths.payload)
        if not (count := _sift(groups, arcs, found)):
            continue
        taken, cleared = [], []
        for each in _outcomes(groups, Arcs.join(kept, found.first(count)), widths, pool):
            rows = each.rows.first(stored := len(each.rows.copies) - len(each.records))
            singly = each.losses[_SINGLY, :stored]
            taken.append(rows._replace(copies=singly).select(singly != 0))
            cleared.append(_removals(groups, rows, each.losses[_CLEARED, :stored]))
        kept = Arcs.join(*taken)
        yield Arcs.join(*cleared)
    return kept


def _sorted(rows: Arcs, widths: Widths) -> _Replay:
    count = len(rows.copies)
    times = times_in(rows.attributes) if widths.has_times else np.zeros(count, np.int64)
    order = times.argsort()
    if widths.attributes:
        order = order[np.lexsort(rows.attributes[order, : widths.attributes].T)]
    order = order[np.sort(rows.vertices[order] << 32 | np.arange(count)) & (1 << 32) - 1]
    shapes = (count, (count, 2), (_LEVELS, count, 2), (2, count, 2), (2, count))
    return _Replay(rows, times, order, *(np.zeros(shape, np.int64) for shape in shapes))


@inline
def _cell_for(groups: _Groups, vertex: int, key: int) -> int:
    """The cell of the table that has an arc's group, or else the free one where it belongs."""
    arcs, step, table = groups.placed.arcs, groups.placed.step, groups.table
    key, multiplier = key | EITHER_SIDE | 1, np.uint64(groups.lists.multiplier)
    bits = (np.uint64(vertex) * multiplier + np.uint64(key)) * multiplier
    cell = np.int64((bits ^ bits >> np.uint64(32)) * multiplier >> np.uint64(32)) & len(table) - 1
    while True:
        at = peek(table, cell) * step
        if at < 0 or (arcs.vertices[at] == vertex and arcs.keys[at] | EITHER_SIDE | 1 == key):
            return cell  # type: ignore[return-value]
        cell = cell + 1 & len(table) - 1


@inline
def _has_reverse(placed: Placed, i: int) -> bool:
    return placed.step > 1 and bool(placed.arcs.copies[2 * i + 1])


@inline
def _twin_of(groups: _Groups, i: int) -> int:
    """The record that goes with one, or else itself."""
    placed = groups.placed
    if not groups.is_symmetric or _has_reverse(placed, i):
        return i
    twin = i + 1 if placed.arcs.keys[i * placed.step] & 1 else i - 1
    return min(max(0, twin), len(placed.matches) - 1)


@inline
def _leads(groups: _Groups, i: int) -> bool:
    """Whether a record takes part. Of twins, only that of the lower number does, for both."""
    arcs, at = groups.placed.arcs, i * groups.placed.step
    is_lower = arcs.vertices[at] < _neighbour_in(arcs.keys[at]) + (arcs.keys[at] & 1)
    return bool(arcs.copies[at]) and (is_lower or _twin_of(groups, i) == i)


@inline
def _neighbour_in(key: int) -> int:
    return (key & ~EITHER_SIDE) >> TAG_BITS


@inline
def _reverse_of(vertex: int, key: int) -> tuple[int, int]:
    return key >> TAG_BITS, vertex << TAG_BITS | key & TAG_MASK ^ 1


@inline
def _choose_list(groups: _Groups, group: int) -> None:
    arcs, at, heads = groups.placed.arcs, group * groups.placed.step, groups.lists.heads
    end, other = arcs.vertices[at], _neighbour_in(arcs.keys[at])
    has_both = groups.is_symmetric or _has_reverse(groups.placed, group)
    if has_both and length_of(heads[other]) < length_of(heads[end]):
        end, other = other, end
    groups.sought[group] = end << _HINT_BITS | other & _HINT_MASK


@kernel
def _enter(work: Work, groups: _Groups) -> None:
    placed, arcs = groups.placed, groups.placed.arcs
    for some in claims(work):
        for i in some:
            later = min(i + _AHEAD, some.stop - 1)
            if placed.matches[later] != EXACT:
                prefetch(groups.lists.heads, arcs.vertices[later * placed.step])
                prefetch(groups.lists.heads, _neighbour_in(arcs.keys[later * placed.step]))
            at, tried = i * placed.step, -1
            while placed.matches[i] != EXACT and _leads(groups, i):
                cell = _cell_for(groups, arcs.vertices[at], arcs.keys[at])
                if cell == tried:
                    break
                if compare_and_swap(groups.table, cell, -1, i):
                    _choose_list(groups, i)
                    break
                tried = cell  # another group may just have taken it


@kernel
def _look_up(work: Work, groups: _Groups, are_lone: Bools) -> None:
    arcs, group_of = groups.placed.arcs, groups.group_of
    for some in claims(work):
        for i in some:
            at, group_of[i] = i * groups.placed.step, -1
            if _leads(groups, i):
                group_of[i] = groups.table[_cell_for(groups, arcs.vertices[at], arcs.keys[at])]
                if group_of[i] >= 0 and group_of[i] != i:
                    are_lone[group_of[i]] = False


@inline
def _date(groups: _Groups, i: int) -> bool:
    """Make a removal of the oldest copy exact, unless it has none or needs a long search."""
    placed, lists, number = groups.placed, groups.lists, groups.sought[i] >> _HINT_BITS
    arcs, at, block = placed.arcs, i * placed.step, lists.heads[number]
    vertex, key, either = (
        arcs.vertices[at],
        arcs.keys[at] & ~EITHER_SIDE,
        arcs.keys[at] & EITHER_SIDE != 0,
    )
    if placed.matches[i] != OLDEST or is_hashed(block) or key >> TAG_BITS == vertex:
        return False
    key, earliest, best = (
        key if number == vertex else _reverse_of(vertex, key)[1],
        time_of(arcs.attributes, at),
        _NO_COPY,
    )
    for cell in range(length_of(block)):
        other_side = entry_at(lists, block, cell) >> COPY_BITS ^ key
        if other_side <= either and time_at(lists, block, cell) >= earliest:
            stored, is_alike = attributes_at(lists, block, cell), True
            for column in range(lists.payload - TIME_WORDS):
                is_alike &= number_at(stored, column, np.float32(0)) == arcs.attributes[at, column]
            best = min(best, time_at(lists, block, cell)) if is_alike else best
    for record in (i, _twin_of(groups, i)):
        for at in range(record * placed.step, (record + 1) * placed.step * (best != _NO_COPY)):
            put_time(arcs.attributes, at, best)
    return best != _NO_COPY


@kernel
def _date_lone(work: Work, groups: _Groups, are_lone: Bools, space: Int64s) -> bool:
    """Says whether any group is left to replay."""
    lists, leaders, is_any_left = groups.lists, space[work.thread], False
    for some in claims(work):
        count = 0
        for i in some:
            leaders[np.uint64(count)] = i
            count += groups.group_of[i] == i
        for at in range(-2 * _LISTS_AHEAD * (count > 0), count):
            far = leaders[min(at + 2 * _LISTS_AHEAD, count - 1)]
            near = leaders[min(max(0, at + _LISTS_AHEAD), count - 1)]
            prefetch(lists.heads, groups.sought[far] >> _HINT_BITS)
            prefetch_list(lists, lists.heads[groups.sought[near] >> _HINT_BITS], _CELLS_PREFETCHED)
            if at >= 0 and are_lone[leaders[at]] and _date(groups, leaders[at]):
                groups.group_of[leaders[at]], groups.sought[leaders[at]] = -1, 0
            else:
                is_any_left |= at >= 0
    return is_any_left


@inline
def _seeker_of(groups: _Groups, number: int, stored: int, is_reversed: int) -> tuple[int, int]:
    """The group that seeks a key of this list, or its reverse, or else -1. And what it seeks."""
    vertex, key = _reverse_of(number, stored) if is_reversed else (number, stored)
    if is_reversed and vertex == number:  # a self loop's reverse has a cell of its own
        return -1, key
    group: int = groups.table[_cell_for(groups, vertex, key)]
    return group if group >= 0 and groups.sought[group] >> _HINT_BITS == number else -1, key


@kernel
def _sift(groups: _Groups, arcs: Arcs, found: Arcs) -> int:
    """As `_search`, among arcs that have been read from the lists. Returns how many it found."""
    count = 0
    for i in range(len(arcs.copies)):
        for is_reversed in range(2):
            group, key = _seeker_of(groups, arcs.vertices[i], arcs.keys[i], is_reversed)
            if group >= 0:
                _put(found, count, group, Arc(key, arc_of(arcs, i).attributes), arcs.copies[i])
                count += 1
    return count


@kernel
def _search(
    work: Work, walk: Walk, masks: Int64s, groups: _Groups, found: Arcs, used: Int64s
) -> None:
    """`used` counts even places that there is no room for. `masks` rule out most neighbours."""
    lists, at = walk.lists, 0
    for steps in claims(work):
        blocks, places = find_blocks(walk, work.thread, steps, EVERY_LIST)
        for i, block in enumerate(blocks):
            number, mask = walk.numbers[places[i]], masks[places[i]]
            for cell in range(length_of(block)):
                entry = entry_at(lists, block, cell)
                if mask >> (entry >> NUMBER_SHIFT & _HINT_MASK) & 1 == 0:
                    continue
                for is_reversed in range(2):
                    group, key = _seeker_of(groups, number, entry >> COPY_BITS, is_reversed)
                    if group >= 0:
                        at = at if at % _FOUND_AT_ONCE else fetch_add(used, 0, _FOUND_AT_ONCE)
                        arc = Arc(key, attributes_at(lists, block, cell))
                        _put(found, min(at, len(found.keys) - 1), group, arc, entry & MAX_COPIES)
                        at += 1


@inline
def _put(arcs: Arcs, at: int, vertex: int, arc: Arc, copies: int) -> None:
    arcs.vertices[at], arcs.keys[at], arcs.copies[at] = vertex, arc.key, copies
    copy_attributes(arc.attributes, arcs.attributes, at)


@inline
def _likeness(replay: _Replay, attributes: int, place: int) -> int:
    """In how many of group, attributes and time, in turn, a place is like the one before it."""
    if place == 0:
        return 0
    rows, row, other = replay.rows, replay.order[place], replay.order[place - 1]
    if rows.vertices[row] != rows.vertices[other]:
        return 0
    for column in range(attributes):
        if rows.attributes[row, column] != rows.attributes[other, column]:
            return 1
    return 3 if replay.times[row] == replay.times[other] else 2


@inline
def _find_spans(replay: _Replay, attributes: int, placed: Placed, records: Int64s) -> None:
    """`OLDEST` looks from its own time to the end of its attributes, and `EVERY` at its group."""
    count, spans = len(replay.order), replay.spans
    of_group = of_equals = 0
    for place, row in enumerate(replay.order):
        likeness = spans[row, 1] = _likeness(replay, attributes, place)
        of_group, of_equals = of_group if likeness else place, of_equals if likeness == 3 else place
        replay.places[row], spans[row, 0] = of_equals, of_group
    of_group = of_attributes = count
    for place in range(count - 1, -1, -1):
        row = replay.order[place]
        likeness, spans[row, 1] = spans[row, 1], of_group
        if row < count - len(records) or placed.matches[records[row - count]] != EVERY:
            spans[row, 0], spans[row, 1] = replay.places[row], of_attributes
        of_group = of_group if likeness else place
        of_attributes = of_attributes if likeness > 1 else place


@inline
def _count(replay: _Replay, place: int, side: int, copies: int) -> None:
    for level in range(_LEVELS):
        replay.counts[level, place >> level * _LEVEL_BITS, side] += copies


@inline
def _next_with_copies(counts: Int64s, place: int, stop: int, side: int, other: int) -> int:
    """From a place on, or else `stop` or more. It skips empty runs, so no history is quadratic."""
    level = 0
    while place < stop:
        run = place >> level * _LEVEL_BITS
        if counts[level, run, side] + counts[level, run, other] == 0:
            place, level = run + 1 << level * _LEVEL_BITS, min(level + 1, _LEVELS - 1)
        elif level:
            level -= 1
        else:
            break
    return place


@inline
def _remove(replay: _Replay, row: int, span: Int64s, match: int) -> bool:
    """Says whether it found a copy that has not expired. A tie goes to its own side."""
    key, counts = replay.rows.keys[row], replay.counts
    side = key & 1
    other = side ^ ((key & EITHER_SIDE != 0) & (key >> LOOP_SHIFT & 1 == 0))
    place, stop, has_found = span[0], span[0] + 1 if match == EXACT else span[1], False
    while True:
        place = _next_with_copies(counts, place, stop, side, other)
        if place >= stop:
            return has_found
        found = side if counts[0, place, side] else other
        copies = counts[0, place, found] if match == EVERY else 1
        _count(replay, place, found, -copies)
        if replay.times[replay.order[place]] >= replay.times[row]:  # or they are left to expire
            replay.taken[_CLEARED if match == EVERY else _SINGLY, place, found] += copies
            has_found = True
        if match != EVERY:
            return has_found


@kernel
def _replay(replay: _Replay, attributes: int, groups: _Groups, records: Int64s) -> int:
    """Fill in the `losses`. Returns how many removals count as missed.

    One that finds a copy never counts again: it would find one among more copies too.
    """
    placed, rows, stored, missed = groups.placed, replay.rows, len(replay.order) - len(records), 0
    _find_spans(replay, attributes, placed, records)
    for row in range(len(replay.order)):
        if rows.copies[row] > 0:
            _count(replay, replay.places[row], rows.keys[row] & 1, rows.copies[row])
            continue
        record = records[row - stored]
        twin = _twin_of(groups, record)
        if _remove(replay, row, replay.spans[row], placed.matches[record]):
            placed.are_counted[record] = placed.are_counted[twin] = False
        missed += placed.are_counted[record] | placed.are_counted[twin]
    for row in range(len(replay.order)):
        place, side, left = replay.places[row], rows.keys[row] & 1, max(0, rows.copies[row])
        for way in (_SINGLY, _CLEARED):
            lost = replay.losses[way, row] = min(left, replay.taken[way, place, side])
            replay.taken[way, place, side] -= lost
            left -= lost
    return missed


@kernel
def _list_removals(groups: _Groups, rows: Arcs, losses: Int64s, gone: Arcs) -> None:
    """`gone` gets two arcs for each row that loses copies. The second may have none."""
    placed, at = groups.placed, 0
    for row, group in enumerate(rows.vertices):
        if losses[row]:
            vertex, arc = placed.arcs.vertices[group * placed.step], arc_of(rows, row)
            _put(gone, at, vertex, arc, -losses[row])
            vertex, key = _reverse_of(vertex, arc.key)
            has_both = groups.is_symmetric or _has_reverse(placed, group)
            reverse = Arc(key, arc.attributes)
            _put(gone, at + 1, vertex * has_both, reverse, -losses[row] * has_both)
            at += 2


@kernel
def _drop_removals(groups: _Groups, records: Int64s) -> None:
    placed = groups.placed
    for record in records:
        for i in (record, _twin_of(groups, record)):
            placed.are_counted[i] = False
            for at in range(i * placed.step, (i + 1) * placed.step):
                if placed.arcs.copies[at] < 0:
                    placed.arcs.vertices[at] = placed.arcs.copies[at] = 0
