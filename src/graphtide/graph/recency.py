"""The order of arcs under `Keep(latest=k)`, and finding the latest of a list.

Of two arcs into one vertex, the later has the later time. Ties go to the higher id of the sender,
then the higher kind, then the higher attributes, the first of them first. The two arcs of a pair of
opposite edges, or of a self loop, may be equal in all that. Then the forward one is the later.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from graphtide.graph.arcs import Arcs
from graphtide.graph.cells import (
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    entry_at,
    length_of,
    prefetch_list,
)
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, TAG_BITS, copy_attributes
from graphtide.graph.lists import Lists
from graphtide.graph.records import TAG_MASK
from graphtide.graph.times import time_at, time_of
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import address_of, number_at, prefetch
from graphtide.kernels.threads import Pool, Work, claims
from graphtide.protocol.arrays import Float32s, Int32s, Int64s
from graphtide.protocol.schema import KINDS

TIME_WORDS = 2  # of a payload
CHANGES_IN_A_SLICE = 1 << 19  # at most, for each core, unless one list has more

_LISTS_AT_ONCE = 64
_CELLS_FOR_A_THREAD = 1 << 12
_AHEAD = 4
_SPARE = 16  # rows, so that no two threads write to one cache line
_NO_BAR = -(1 << 63)
_GROUP, _TIME, _KEY, _ATTRIBUTES, _COPIES = range(5)  # the columns of a candidate

_Candidate = tuple[int, int, int, int, int]


class Rank(NamedTuple):
    """All of an arc that its place in the order depends on."""

    time: int
    sender: int  # an id
    tag: int
    attributes: int  # their address


class Ranking(NamedTuple):
    """What it takes to rank the cells of a list."""

    group_of: Int32s  # by tag
    ids: Int64s  # by number
    width: int  # of the attributes


class _SomeLists(NamedTuple):
    family: Adjacency
    numbers: Int64s


class _Space(NamedTuple):
    """One thread's, or with one more axis all threads'."""

    old: Int64s  # candidates
    new: Int64s
    bars: Int64s  # a candidate for each group. None that is below it can be among the latest
    kept: Int64s  # copies, by group


@inline
def _sign(difference: int) -> int:
    return (difference > 0) - (difference < 0)


@inline
def compare(width: int, one: Rank, other: Rank) -> int:
    """1 if the first is the later, -1 if the other is, or 0. Each has `width` attributes."""
    if one.time != other.time:
        return 1 if one.time > other.time else -1
    if one.sender != other.sender:
        return 1 if one.sender > other.sender else -1
    kinds = (one.tag >> 1 & KINDS - 1) - (other.tag >> 1 & KINDS - 1)
    if kinds:
        return _sign(kinds)
    for column in range(width):
        own = number_at(one.attributes, column, np.float32(0))
        others = number_at(other.attributes, column, np.float32(0))
        if own != others:
            return 1 if own > others else -1
    return _sign(other.tag - one.tag)


def count_latest(
    groups: Int64s, senders: Int64s, tags: Int64s, payloads: Float32s, copies: Int64s, most: Int64s
) -> Int64s:
    """How many copies of each arc are among the latest `most[group]` of its group.

    Here a group is any set of arcs that compete. Senders are ids, and payloads end in times.
    """
    places, counted = np.arange(len(groups)), np.zeros(len(groups), np.int64)
    groups, senders, copies, most = (np.array(x, np.int64) for x in (groups, senders, copies, most))
    arcs = Arcs(groups, places << TAG_BITS | tags, copies, np.ascontiguousarray(payloads))
    ranking = Ranking(np.zeros(0, np.int32), senders, payloads.shape[1] - TIME_WORDS)
    _count_latest(ranking, arcs, most, np.empty((len(groups), _COPIES + 1), np.int64), counted)
    return counted


def changes_to_latest(
    pool: Pool,
    ranking: Ranking,
    sources: tuple[Lists, Int64s],
    targets: tuple[Lists, Int64s],
    most: Int64s,
    cutoffs: Arcs | None = None,
) -> Iterator[Arcs]:
    """Those that leave in each target just the latest of its source. Apply each before the next.

    `most` is [lists, groups], or one row for all. `cutoffs` gets an arc for each list and group:
    the oldest of those latest, with no copies if the group has fewer than its most.
    """
    count, groups, payload = len(sources[1]), most.shape[1], ranking.width + TIME_WORDS
    if count == 0:
        return
    lengths, old = (family.lengths(numbers) for family, numbers in (sources, targets))
    room = old + np.minimum(lengths, totals := most.sum(axis=1))
    sizes = old.max(), np.minimum(lengths, 2 * totals).max(), groups
    candidates = (np.empty((pool.cores, size + _SPARE, _COPIES + 1), np.int64) for size in sizes)
    space = _Space(*candidates, np.empty((pool.cores, groups + _SPARE), np.int64))  # type: ignore[call-arg]
    cutoffs = cutoffs or Arcs.empty(0, payload)
    grain = int(np.clip(_CELLS_FOR_A_THREAD * count // (lengths.sum() + 1), 1, _LISTS_AT_ONCE))
    slices = room.cumsum() // (CHANGES_IN_A_SLICE * pool.cores // (1 + payload // 6))
    firsts = np.flatnonzero(np.diff(slices, prepend=-1)).tolist()
    for first, stop in zip(firsts, [*firsts[1:], count], strict=True):
        changes, filled = Arcs.empty(int(room[first:stop].sum()), payload), np.zeros(1, np.int64)
        read, written = (_SomeLists(each.adjacency, some) for each, some in (sources, targets))
        task = _Task(ranking, read, written, most, cutoffs, changes, filled)
        pool.share(stop - first, grain, _find_changes, first, task, space)
        yield changes.first(int(filled[0]))


class _Task(NamedTuple):
    ranking: Ranking
    sources: _SomeLists
    targets: _SomeLists
    most: Int64s
    cutoffs: Arcs
    changes: Arcs
    filled: Int64s  # [1]: how many of the changes


@inline
def _candidate(rows: Int64s, i: int) -> _Candidate:
    at = np.uint64(i)
    return rows[at, 0], rows[at, 1], rows[at, 2], rows[at, 3], rows[at, 4]


@inline
def _put(rows: Int64s, i: int, candidate: _Candidate) -> None:
    at = np.uint64(i)
    rows[at, 0], rows[at, 1], rows[at, 2], rows[at, 3], rows[at, 4] = candidate


@inline
def _order(ranking: Ranking, one: _Candidate, other: _Candidate) -> int:
    """As `compare`, by group first. Only a tie in time costs the cache misses of the ids."""
    for column in (_GROUP, _TIME):
        if one[column] != other[column]:
            return 1 if one[column] > other[column] else -1
    return _break_tie(ranking, one[_KEY], one[_ATTRIBUTES], other[_KEY], other[_ATTRIBUTES])


@kernel
def _break_tie(ranking: Ranking, key: int, attributes: int, other_key: int, others: int) -> int:
    """A target may still list two numbers that were released, and so have one id."""
    ids, differ = ranking.ids, key != other_key
    one = Rank(0, ids[(key >> TAG_BITS) * differ], key & TAG_MASK, attributes)
    other = Rank(0, ids[(other_key >> TAG_BITS) * differ], other_key & TAG_MASK, others)
    return compare(ranking.width, one, other) or _sign(key - other_key)


@kernel
def _sort(ranking: Ranking, rows: Int64s, count: int) -> None:
    """The latest first. It is Shell's sort, which for a usual k is an insertion sort."""
    gap = 1
    while gap < count >> 5:
        gap = 3 * gap + 1
    while gap:
        for i in range(gap, count):
            moving, place = _candidate(rows, i), i
            while place >= gap and _order(ranking, moving, _candidate(rows, place - gap)) > 0:
                _put(rows, place, _candidate(rows, place - gap))
                place -= gap
            _put(rows, place, moving)
        gap //= 3


@kernel
def _count_latest(
    ranking: Ranking, arcs: Arcs, left: Int64s, rows: Int64s, counted: Int64s
) -> None:
    for i in range(len(rows)):
        time, attributes = time_of(arcs.attributes, i), address_of(arcs.attributes, i)
        _put(rows, i, (arcs.vertices[i], time, arcs.keys[i], attributes, arcs.copies[i]))
    _sort(ranking, rows, len(rows))
    for row in rows:
        counted[row[_KEY] >> TAG_BITS] = copies = min(row[_COPIES], left[row[_GROUP]])
        left[row[_GROUP]] -= copies


@kernel
def _cut(ranking: Ranking, space: _Space, count: int, most: Int64s) -> int:
    """Keep only the latest of the new candidates, in order, and raise the bars to them."""
    rows, kept, length = space.new, space.kept, 0
    _sort(ranking, rows, count)
    for group in range(len(most)):
        kept[group] = 0
    for i in range(count):
        group, time, key, attributes, copies = _candidate(rows, i)
        copies = min(copies, most[group] - kept[group])
        if copies:
            _put(rows, length, (group, time, key, attributes, copies))
            kept[group], length = kept[group] + copies, length + 1
            if kept[group] == most[group]:
                _put(space.bars, group, _candidate(rows, length - 1))
    return length


@kernel
def _collect(
    ranking: Ranking, lists: Adjacency, head: int, space: _Space, rows: Int64s, most: Int64s
) -> int:
    """The cells that are not below their bars. A block's last cells are usually its latest."""
    count = 0
    for index in range(count_blocks(lists, head)):
        block = block_at(lists, head, index)
        for cell in range(length_of(block) - 1, -1, -1):
            entry = entry_at(lists, block, cell)
            group = np.int64(ranking.group_of[np.uint64(entry >> COPY_BITS & TAG_MASK)])
            of_arc = (time_at(lists, block, cell), entry >> COPY_BITS)
            found = (group, *of_arc, attributes_at(lists, block, cell), entry & MAX_COPIES)
            if group >= 0 and _order(ranking, found, _candidate(space.bars, group)) >= 0:  # type: ignore[arg-type]
                _put(rows, count, found)  # type: ignore[arg-type]
                count += 1
                if count == len(rows):
                    count = _cut(ranking, space, count, most)
    return count


@inline
def _read_target(task: _Task, i: int, space: _Space, most: Int64s) -> int:
    """Into `old`. A full group's oldest arc is a guess at its bar, which holds unless arcs went."""
    lists, rows = task.targets.family, space.old
    for group in range(len(most)):
        _put(space.bars, group, (group, _NO_BAR, 0, 0, 0))
        space.kept[group] = 0
    count = _collect(task.ranking, lists, lists.heads[task.targets.numbers[i]], space, rows, most)
    _sort(task.ranking, rows, count)
    for at in range(count):
        group = rows[at, _GROUP]
        space.kept[group] += rows[at, _COPIES]
        if space.kept[group] >= most[group]:
            _put(space.bars, group, _candidate(rows, at))
    return count


@inline
def _read_source(task: _Task, i: int, space: _Space, most: Int64s) -> int:
    """Its latest, into `new`."""
    lists, is_complete, count = task.sources.family, False, 0
    while not is_complete:
        head, is_complete = lists.heads[task.sources.numbers[i]], True
        count = _collect(task.ranking, lists, head, space, space.new, most)
        count = _cut(task.ranking, space, count, most)
        for group in range(len(most)):
            if space.kept[group] < most[group] and space.bars[group, _TIME] != _NO_BAR:
                space.bars[group, _TIME], is_complete = _NO_BAR, False
    return count


@inline
def _cancel(ranking: Ranking, old: Int64s, new: Int64s) -> int:
    """Take from both the copies that they share. Returns how many candidates have any left."""
    left, before, after = len(old) + len(new), 0, 0
    while before < len(old) and after < len(new):
        order = _order(ranking, _candidate(old, before), _candidate(new, after))
        shared = min(old[before, _COPIES], new[after, _COPIES]) * (order == 0)
        old[before, _COPIES] -= shared
        new[after, _COPIES] -= shared
        old_ends, new_ends = old[before, _COPIES] == 0, new[after, _COPIES] == 0
        left -= np.int64(old_ends) + np.int64(new_ends)  # type: ignore[assignment]
        before, after = before + (old_ends or order > 0), after + (new_ends or order < 0)
    return left


@inline
def _write(arcs: Arcs, at: int, number: int, candidate: _Candidate, copies: int) -> None:
    arcs.vertices[at], arcs.keys[at], arcs.copies[at] = number, candidate[_KEY], copies
    if copies:
        copy_attributes(candidate[_ATTRIBUTES], arcs.attributes, at)


@inline
def _prefetch_ahead(some: _SomeLists, i: int, last: int) -> None:
    lists, numbers = some
    prefetch(lists.heads, numbers[min(i + 2 * _AHEAD, last)])
    prefetch_list(lists, lists.heads[numbers[min(i + _AHEAD, last)]], 64)


@kernel
def _find_changes(work: Work, first: int, task: _Task, every: _Space) -> None:
    """A list's removals come first, so that it never grows beyond what it ends as.

    Additions go from the oldest, which leaves its cells nearly in order for the next time.
    """
    thread = work.thread
    space = _Space(every.old[thread], every.new[thread], every.bars[thread], every.kept[thread])
    for some in claims(work):
        for i in range(first + some.start, first + some.stop):
            _prefetch_ahead(task.sources, i, first + some.stop - 1)
            _prefetch_ahead(task.targets, i, first + some.stop - 1)
            most, number = task.most[min(i, len(task.most) - 1)], task.targets.numbers[i]
            old = space.old[: _read_target(task, i, space, most)]
            new = space.new[: _read_source(task, i, space, most)]
            for group in range(len(most) if len(task.cutoffs.copies) else 0):
                bar = _candidate(space.bars, group)
                is_full = np.int64(bar[_TIME] != _NO_BAR)
                _write(task.cutoffs, i * len(most) + group, number, bar, is_full)  # type: ignore[arg-type]
            count = _cancel(task.ranking, old, new)
            at = fetch_add(task.filled, 0, count) if count else 0
            for rows, sign in ((old, -1), (new, 1)):
                for row in range(len(rows) - 1 if count else -1, -1, -1):
                    if rows[row, _COPIES]:
                        changed = _candidate(rows, row)
                        _write(task.changes, at, number, changed, sign * changed[_COPIES])
                        at += 1
