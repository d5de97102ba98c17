"""The order of arcs under `Keep(latest=k)`, and finding the latest of a list.

Of two arcs into one vertex, the later has the later time. Ties go to the higher id of the sender,
then the higher kind, then the higher attributes, the first of them first. The two arcs of a pair of
opposite edges, or of a self loop, may be equal in all that. Then the forward one is the later.

Nothing is sorted. The latest are found with a heap, and compared with the old ones by hashing, so
choosing again takes time in proportion to the lists, plus log k for each arc that is new.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.cells import (
    Adjacency,
    attributes_at,
    block_at,
    count_blocks,
    entry_at,
    hash_of,
    length_of,
    prefetch_list,
)
from graphtide.graph.adjacency.entries import COPY_BITS, MAX_COPIES, TAG_BITS, Arc, copy_attributes
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.records import TAG_MASK
from graphtide.graph.retention.times import time_at, time_of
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
_CELLS_PREFETCHED = 64
_SPARE = 16  # rows, so that no two threads write to one cache line
_EARLIEST = -(1 << 63)
_TIME, _KEY, _ATTRIBUTES, _COPIES = range(4)  # the columns of a candidate

_Candidate = tuple[int, int, int, int]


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


class _Task(NamedTuple):
    ranking: Ranking
    sources: _SomeLists
    targets: _SomeLists
    most: Int64s
    cutoffs: Arcs
    changes: Arcs
    filled: Int64s  # [1]: how many of the changes


class _Space(NamedTuple):
    """Each is by thread."""

    candidates: Int64s
    table: Int64s  # of candidates, by hash
    held: Int64s  # copies by group, in a source and in its target


class _Group(NamedTuple):
    """The arcs of one list that compete."""

    ranking: Ranking
    lists: Adjacency
    head: int
    number: int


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
    arcs = Arcs(groups, places << TAG_BITS | tags, copies, np.array(payloads, order="C"))
    ranking = Ranking(np.zeros(0, np.int32), senders, payloads.shape[1] - TIME_WORDS)
    heap = np.empty((len(groups), _COPIES + 1), np.int64)
    _count_latest(ranking, arcs, np.argsort(groups), most, heap, counted)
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
    the oldest of those latest, with no copies unless the group has more than its most.
    """
    count, payload = len(sources[1]), ranking.width + TIME_WORDS
    if count == 0:
        return
    lengths, old = (family.lengths(numbers) for family, numbers in (sources, targets))
    room = old + np.minimum(lengths, most.sum(axis=1))
    rows, groups = room.max() + _SPARE, most.shape[1] + _SPARE
    shapes = (rows, _COPIES + 1), (4 * rows,), (2, groups)
    space = _Space._make(np.empty((pool.cores, *shape), np.int64) for shape in shapes)
    cutoffs = cutoffs or Arcs.empty(0, payload)
    cutoffs.copies[:] = 0
    grain = int(np.clip(_CELLS_FOR_A_THREAD * count // (lengths.sum() + 1), 1, _LISTS_AT_ONCE))
    slices = room.cumsum() // (CHANGES_IN_A_SLICE * pool.cores // sources[0].arc_size)
    firsts = np.flatnonzero(np.diff(slices, prepend=-1)).tolist()
    for first, stop in zip(firsts, [*firsts[1:], count], strict=True):
        changes, filled = Arcs.empty(int(room[first:stop].sum()), payload), np.zeros(1, np.int64)
        read, written = (_SomeLists(each.adjacency, some) for each, some in (sources, targets))
        task = _Task(ranking, read, written, most, cutoffs, changes, filled)
        pool.share(stop - first, grain, _find_changes, first, task, space)
        yield changes.first(int(filled[0]))


@inline
def _group_of(ranking: Ranking, entry: int) -> int:
    return ranking.group_of[np.uint64(entry >> COPY_BITS & TAG_MASK)]  # type: ignore[no-any-return]


@kernel
def count_by_group(ranking: Ranking, lists: Adjacency, head: int, copies: Int64s) -> None:
    """Set how many a list has in each group."""
    for group in range(len(copies)):
        copies[group] = 0
    for index in range(count_blocks(lists, head)):
        block = block_at(lists, head, index)
        for cell in range(length_of(block)):
            entry = entry_at(lists, block, cell)
            if _group_of(ranking, entry) >= 0:
                copies[np.uint64(_group_of(ranking, entry))] += entry & MAX_COPIES


@inline
def _candidate(rows: Int64s, i: int) -> _Candidate:
    at = np.uint64(i)
    return rows[at, _TIME], rows[at, _KEY], rows[at, _ATTRIBUTES], rows[at, _COPIES]


@inline
def _put(rows: Int64s, i: int, candidate: _Candidate) -> None:
    at = np.uint64(i)
    rows[at, _TIME], rows[at, _KEY], rows[at, _ATTRIBUTES], rows[at, _COPIES] = candidate


@inline
def _candidate_at(lists: Adjacency, block: int, cell: int) -> _Candidate:
    entry, attributes = entry_at(lists, block, cell), attributes_at(lists, block, cell)
    return time_at(lists, block, cell), entry >> COPY_BITS, attributes, entry & MAX_COPIES


@inline
def _is_older(ranking: Ranking, one: _Candidate, other: _Candidate) -> bool:
    """Only a tie in time costs the cache misses of the ids."""
    if one[_TIME] != other[_TIME]:
        return one[_TIME] < other[_TIME]
    return _break_tie(ranking, one, other) < 0


@inline
def _break_tie(ranking: Ranking, one: _Candidate, other: _Candidate) -> int:
    (_, key, attributes, _), (_, other_key, others, _) = one, other
    ids, differ = ranking.ids, key != other_key
    first = Rank(0, ids[(key >> TAG_BITS) * differ], key & TAG_MASK, attributes)
    second = Rank(0, ids[(other_key >> TAG_BITS) * differ], other_key & TAG_MASK, others)
    return compare(ranking.width, first, second)


@kernel
def _sift_down(ranking: Ranking, heap: Int64s, size: int, at: int) -> None:
    moving, child = _candidate(heap, at), 2 * at + 1
    while child < size:
        if child + 1 < size:
            child += _is_older(ranking, _candidate(heap, child + 1), _candidate(heap, child))
        if not _is_older(ranking, _candidate(heap, child), moving):
            break
        _put(heap, at, _candidate(heap, child))
        at, child = child, 2 * child + 1
    _put(heap, at, moving)


@kernel
def _drop_oldest(ranking: Ranking, heap: Int64s, size: int, excess: int) -> int:
    """After the last candidate has filled the heap, with so many copies over. Returns its size."""
    at, last = size - 1, _candidate(heap, size - 1)
    if excess < last[_COPIES]:  # it was not full before, and so in no order
        for parent in range(size // 2 - 1, -1, -1):
            _sift_down(ranking, heap, size, parent)
    else:
        while at and _is_older(ranking, last, _candidate(heap, at - 1 >> 1)):
            _put(heap, at, _candidate(heap, at - 1 >> 1))
            at = at - 1 >> 1
        _put(heap, at, last)
    while excess >= heap[0, _COPIES]:
        excess, size = excess - heap[0, _COPIES], size - 1
        _put(heap, 0, _candidate(heap, size))
        _sift_down(ranking, heap, size, 0)
    heap[0, _COPIES] -= excess
    return size


@inline
def _offer(
    ranking: Ranking, heap: Int64s, size: int, room: int, new: _Candidate
) -> tuple[int, int]:
    """The heap's size and its room for copies after that. Once full, it has its oldest on top."""
    if room == 0 and not _is_older(ranking, _candidate(heap, 0), new):
        return size, room
    _put(heap, size, new)
    if new[_COPIES] < room:
        return size + 1, room - new[_COPIES]
    return _drop_oldest(ranking, heap, size + 1, new[_COPIES] - room), 0


@kernel
def _count_latest(
    ranking: Ranking, arcs: Arcs, by_group: Int64s, most: Int64s, heap: Int64s, counted: Int64s
) -> None:
    at = 0
    while at < len(by_group):
        group = arcs.vertices[by_group[at]]
        size, room = 0, most[group]
        while at < len(by_group) and arcs.vertices[by_group[at]] == group:
            i, at = by_group[at], at + 1
            time, attributes = time_of(arcs.attributes, i), address_of(arcs.attributes, i)
            if most[group] and arcs.copies[i]:
                arc = time, arcs.keys[i], attributes, arcs.copies[i]
                size, room = _offer(ranking, heap, size, room, arc)
        for row in heap[:size]:
            counted[row[_KEY] >> TAG_BITS] = row[_COPIES]


@kernel
def _select(
    group: _Group, bar: _Candidate, below: bool, heap: Int64s, room: int
) -> tuple[int, int]:
    """Offer an empty heap the arcs that are older than the bar, or else all the others."""
    (ranking, lists, head, number), size = group, 0
    for index in range(count_blocks(lists, head) if room else 0):
        block = block_at(lists, head, index)
        for cell in range(length_of(block)):
            if _group_of(ranking, entry_at(lists, block, cell)) == number:
                arc = _candidate_at(lists, block, cell)
                if _is_older(ranking, arc, bar) == below:
                    size, room = _offer(ranking, heap, size, room, arc)
    return size, room


@kernel
def _oldest(ranking: Ranking, rows: Int64s) -> _Candidate:
    """Of no candidates, it is one that is older than any arc."""
    oldest = _candidate(rows, 0) if len(rows) else (_EARLIEST, 0, 0, 0)
    for i in range(1, len(rows)):
        if _is_older(ranking, _candidate(rows, i), oldest):
            oldest = _candidate(rows, i)
    return oldest


@inline
def _are_same(ranking: Ranking, one: _Candidate, other: _Candidate) -> bool:
    are_alike = one[_TIME] == other[_TIME] and one[_KEY] == other[_KEY]
    return are_alike and (ranking.width == 0 or _break_tie(ranking, one, other) == 0)


@kernel
def _subtract(group: _Group, rows: Int64s, old: int, table: Int64s) -> None:
    """The first so many rows are old. Leave each arc's gain in one of its rows, and 0 in others."""
    mask = 1
    while mask < 2 * len(rows):
        mask = 2 * mask + 1
    for place in range(mask + 1):
        table[place] = -1
    for i in range(len(rows)):
        arc = _candidate(rows, i)
        place = hash_of(group.lists, Arc(arc[_KEY], arc[_ATTRIBUTES])) & mask
        first = table[np.uint64(place)]
        while first >= 0 and not _are_same(group.ranking, _candidate(rows, first), arc):
            place = place + 1 & mask
            first = table[np.uint64(place)]
        first = table[np.uint64(place)] = i if first < 0 else first
        rows[i, _COPIES] = 0
        rows[np.uint64(first), _COPIES] += -arc[_COPIES] if i < old else arc[_COPIES]


@inline
def _write(arcs: Arcs, at: int, number: int, candidate: _Candidate, copies: int) -> None:
    arcs.vertices[at], arcs.keys[at], arcs.copies[at] = number, candidate[_KEY], copies
    copy_attributes(candidate[_ATTRIBUTES], arcs.attributes, at)


@inline
def _write_gains(task: _Task, number: int, rows: Int64s) -> None:
    """Removals come first, so that the list never grows beyond what it ends as."""
    count = changed = 0
    for i in range(len(rows)):
        if rows[i, _COPIES]:
            count += 1 + (abs(rows[i, _COPIES]) - 1) // MAX_COPIES
            _put(rows, changed, _candidate(rows, i))
            changed += 1
    at = fetch_add(task.filled, 0, count) if count else 0
    for sign in range(-1, 2, 2):
        for i in range(changed):
            for left in range(sign * rows[i, _COPIES], 0, -MAX_COPIES):
                _write(task.changes, at, number, _candidate(rows, i), sign * min(left, MAX_COPIES))
                at += 1


@inline
def _change_group(task: _Task, i: int, number: int, space: _Space, thread: int) -> None:
    """The target's oldest arc is a good guess at which of the source's are too old to look at."""
    ranking, (sources, of_source), (targets, of_target) = task.ranking, task.sources, task.targets
    source = _Group(ranking, sources, sources.heads[of_source[i]], number)
    target = _Group(ranking, targets, targets.heads[of_target[i]], number)
    rows, most = space.candidates[thread], task.most[min(i, len(task.most) - 1), number]
    is_cut, bar = space.held[thread, 0, number] > most, _oldest(ranking, rows[:0])
    old, _ = _select(target, bar, False, rows, space.held[thread, 1, number] + 1)
    bar = _oldest(ranking, rows[: old * is_cut])
    later, room = _select(source, bar, False, rows[old:], most if is_cut else most + 1)
    count = old + later + _select(source, bar, True, rows[old + later :], room * is_cut)[0]
    if is_cut and count > old and len(task.cutoffs.copies):
        at = i * task.most.shape[1] + number
        _write(task.cutoffs, at, of_target[i], _oldest(ranking, rows[old:count]), 1)
    if old:
        _subtract(source, rows[:count], old, space.table[thread])
    _write_gains(task, of_target[i], rows[:count])


@inline
def _survey(ranking: Ranking, some: _SomeLists, i: int, last: int, held: Int64s) -> None:
    lists, numbers = some
    prefetch(lists.heads, numbers[min(i + 2 * _AHEAD, last)])
    prefetch_list(lists, lists.heads[numbers[min(i + _AHEAD, last)]], _CELLS_PREFETCHED)
    count_by_group(ranking, lists, lists.heads[numbers[i]], held)


@kernel
def _find_changes(work: Work, first: int, task: _Task, space: _Space) -> None:
    held, groups = space.held[work.thread], task.most.shape[1]
    for some in claims(work):
        for i in range(first + some.start, first + some.stop):
            _survey(task.ranking, task.sources, i, first + some.stop - 1, held[0][:groups])
            _survey(task.ranking, task.targets, i, first + some.stop - 1, held[1][:groups])
            for number in range(groups):
                if held[0, number] or held[1, number]:
                    _change_group(task, i, number, space, work.thread)
