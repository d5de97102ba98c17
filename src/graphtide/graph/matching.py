"""Turning removals that do not name a copy into removals that do.

A removal of the oldest copy, or of all copies, is *open*: it does not know the payload, by which a
hub's list is hashed. So the copies are sought in the shorter list of the edge's two ends, which is
nearly always one block. Each list is read once, however many edges are sought in it.

What such a removal takes depends on the records before it. So all records of those edges are
replayed in order, on counts. Their additions stay as they are, and their removals are replaced by
exact ones, to be applied afterwards. See journal/open-removals.md.

A *group* is the arcs from one vertex into another, of one kind and either side. It is known by the
index of one of its records. A *row* is a stored cell of a group, or one of its records.
"""

from typing import NamedTuple

import numpy as np

from graphtide.graph.arcs import EITHER_SIDE, Arcs
from graphtide.graph.cells import Adjacency, attributes_at, entry_at, length_of
from graphtide.graph.columns import distinct
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, TAG_BITS, copy_attributes
from graphtide.graph.records import LOOP_SHIFT, TAG_MASK
from graphtide.graph.times import times_in
from graphtide.graph.walks import EVERY_LIST, Walk, find_blocks, walk_blocks
from graphtide.graph.widths import Widths
from graphtide.kernels.atomics import compare_and_swap, fetch_add, peek
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Bools, Bytes, Int64s

EXACT, OLDEST, EVERY = range(3)  # which copies a record is for

_RECORDS_AT_ONCE = 1 << 12
_LEVELS = 3  # of counts
_LEVEL_BITS = 6


class Placed(NamedTuple):
    """Some records, as arcs. An open removal has the earliest time that has not expired."""

    arcs: Arcs
    step: int  # arcs for each record. The second, if it has copies, is the reverse of the first
    matches: Bytes  # by record: `EXACT`, `OLDEST` or `EVERY`
    are_counted: Bools  # by record: whether it counts as missed if its arc comes to nothing


class _Groups(NamedTuple):
    placed: Placed
    table: Int64s  # a hash table of the groups, with -1 in its free cells
    multiplier: int


class _Replay(NamedTuple):
    """Rows are sorted by group, attributes and time. Equal ones count at the first's place."""

    rows: Arcs  # with groups in place of vertices. The stored come first
    times: Int64s  # by row
    order: Int64s  # the row at each place
    places: Int64s  # by row: where it is counted
    spans: Int64s  # [rows, 2], by row: the places that it looks at, if it is an open removal
    counts: Int64s  # [_LEVELS, rows, sides]: of copies at a place, and in runs of places
    taken: Int64s  # [rows, sides]


def resolve(
    placed: Placed, lists: Adjacency, widths: Widths, pool: Pool, *, is_symmetric: bool
) -> tuple[Arcs, int]:
    """The removals that are to follow what it leaves in `placed`, and how many found nothing."""
    (arcs, step, matches, _), count = placed, len(placed.matches)
    opens = np.flatnonzero(matches != EXACT)
    groups = _Groups(placed, np.full(4 << len(opens).bit_length(), -1), lists.multiplier)
    pool.share(len(opens), _RECORDS_AT_ONCE, _enter, groups, opens)
    pool.share(count, _RECORDS_AT_ONCE, _look_up, groups, group_of := np.empty(count, np.int64))
    records = np.flatnonzero(group_of >= 0)
    stored = _stored_copies(groups, opens[group_of[opens] == opens], lists, pool, is_symmetric)
    written = (each.take(records * step, axis=0) if len(each) else each for each in arcs[1:])
    rows = Arcs.join(stored, Arcs._make([group_of[records], *written]))
    missed = _replay(_sorted(rows, widths), widths.attributes, placed, records)
    gone = rows.select(rows.copies != 0)
    has_reverse = _have_reverses(placed, gone.vertices)
    gone = gone._replace(vertices=arcs.vertices[gone.vertices * step])
    arcs.copies.reshape(-1, step)[records[arcs.copies[records * step] < 0]] = 0
    placed.are_counted[records] = False
    return Arcs.join(gone, gone.select(has_reverse).reversed()) if step > 1 else gone, missed


def _have_reverses(placed: Placed, records: Int64s) -> Bools:
    have: Bools = placed.arcs.copies[(records + 1) * placed.step - 1] != 0
    return have & (placed.step > 1)


def _stored_copies(
    groups: _Groups, every: Int64s, lists: Adjacency, pool: Pool, is_symmetric: bool
) -> Arcs:
    placed, lengths = groups.placed, uncompiled(length_of)
    ends = placed.arcs.vertices[every * placed.step]
    others = (placed.arcs.keys[every * placed.step] & ~EITHER_SIDE) >> TAG_BITS
    is_shorter = lengths(lists.heads[others]) < lengths(lists.heads[ends])
    if not is_symmetric:
        is_shorter &= _have_reverses(placed, every)
    sought_in = np.empty(len(placed.matches), np.int64)  # by group
    sought_in[every] = chosen = np.where(is_shorter, others, ends)
    walk = walk_blocks(pool, lists, distinct(chosen))
    masks, room = np.zeros(len(walk.numbers), np.int64), 4 * len(every)
    np.bitwise_or.at(masks, walk.numbers.searchsorted(chosen), 1 << (ends + others - chosen & 63))
    while True:
        found, count = Arcs.empty(room, lists.payload), np.zeros(1, np.int64)
        pool.share(walk.steps, walk.grain, _search, walk, masks, groups, sought_in, found, count)
        if count[0] <= room:
            return found.first(count[0])
        room = count[0]


def _sorted(rows: Arcs, widths: Widths) -> _Replay:
    count = len(rows.copies)
    times = times_in(rows.attributes) if widths.has_times else np.zeros(count, np.int64)
    order = times.argsort()
    if widths.attributes:
        order = order[np.lexsort(rows.attributes[order, : widths.attributes].T)]
    order = order[np.sort(rows.vertices[order] << 32 | np.arange(count)) & (1 << 32) - 1]
    shapes = (count, (count, 2), (_LEVELS, count, 2), (count, 2))
    return _Replay(rows, times, order, *(np.zeros(shape, np.int64) for shape in shapes))


@inline
def _cell_for(groups: _Groups, vertex: int, key: int) -> int:
    """The cell of the table that has an arc's group, or else the free one where it belongs."""
    arcs, step, table = groups.placed.arcs, groups.placed.step, groups.table
    key, multiplier = key | EITHER_SIDE | 1, np.uint64(groups.multiplier)
    bits = (np.uint64(vertex) * multiplier + np.uint64(key)) * multiplier
    cell = np.int64((bits ^ bits >> np.uint64(32)) * multiplier >> np.uint64(32)) & len(table) - 1
    while True:
        at = peek(table, cell) * step
        if at < 0 or (arcs.vertices[at] == vertex and arcs.keys[at] | EITHER_SIDE | 1 == key):
            return cell  # type: ignore[return-value]
        cell = cell + 1 & len(table) - 1


@kernel
def _enter(work: Work, groups: _Groups, opens: Int64s) -> None:
    arcs = groups.placed.arcs
    for some in claims(work):
        for i in some:
            at, tried = opens[i] * groups.placed.step, -1
            while True:
                cell = _cell_for(groups, arcs.vertices[at], arcs.keys[at])
                if cell == tried or compare_and_swap(groups.table, cell, -1, opens[i]):
                    break
                tried = cell  # another group may just have taken it


@kernel
def _look_up(work: Work, groups: _Groups, group_of: Int64s) -> None:
    arcs = groups.placed.arcs
    for some in claims(work):
        for i in some:
            at = i * groups.placed.step
            group = groups.table[_cell_for(groups, arcs.vertices[at], arcs.keys[at])]
            group_of[i] = group if arcs.copies[at] else -1


@kernel
def _search(
    work: Work,
    walk: Walk,
    masks: Int64s,
    groups: _Groups,
    sought_in: Int64s,
    found: Arcs,
    count: Int64s,
) -> None:
    """It counts even those for which there is no room. `masks` rule out most neighbours."""
    lists = walk.lists
    for steps in claims(work):
        blocks, places = find_blocks(walk, work.thread, steps, EVERY_LIST)
        for i in range(len(blocks)):
            number, mask = walk.numbers[places[i]], masks[places[i]]
            for cell in range(length_of(blocks[i])):
                entry = entry_at(lists, blocks[i], cell)
                if mask >> (entry >> NUMBER_SHIFT & 63) & 1 == 0:
                    continue
                vertex, key = number, entry >> COPY_BITS
                for _ in range(1 + (key >> TAG_BITS != number)):
                    group = groups.table[_cell_for(groups, vertex, key)]
                    is_sought = group >= 0 and sought_in[group] == number
                    at = fetch_add(count, 0, 1) if is_sought else len(found.keys)
                    if at < len(found.keys):
                        found.vertices[at], found.keys[at] = group, key
                        found.copies[at] = entry & MAX_COPIES
                        copy_attributes(attributes_at(lists, blocks[i], cell), found.attributes, at)
                    vertex, key = key >> TAG_BITS, vertex << TAG_BITS | key & TAG_MASK ^ 1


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
    replay.taken[place, side] -= min(0, copies)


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
        _count(replay, place, found, -counts[0, place, found] if match == EVERY else -1)
        if match != EVERY:
            return True
        has_found |= replay.times[replay.order[place]] >= replay.times[row]


@kernel
def _replay(replay: _Replay, attributes: int, placed: Placed, records: Int64s) -> int:
    """Leave in each row the copies that go from it. Returns how many removals count as missed."""
    rows, stored, missed = replay.rows, len(replay.order) - len(records), 0
    _find_spans(replay, attributes, placed, records)
    for row in range(len(replay.order)):
        if rows.copies[row] > 0:
            _count(replay, replay.places[row], rows.keys[row] & 1, rows.copies[row])
        elif not _remove(replay, row, replay.spans[row], placed.matches[records[row - stored]]):
            missed += placed.are_counted[records[row - stored]]
    for row in range(len(replay.order)):
        place, side = replay.places[row], rows.keys[row] & 1
        rows.copies[row] = -max(0, min(rows.copies[row], replay.taken[place, side]))
        replay.taken[place, side] += rows.copies[row]
    return missed
