"""Sorting any number of arcs by list, in little more memory than the lists will take.

No arc costs a cache miss or an atomic operation. A *bucket* is about one in 2,000 of the lists, all
of one allocator, and a list's *place* is its rank there. Narrow and wide cells have buckets apart.

1. A thread *deals* a slice of arcs: it sorts them by bucket, as records of a place and a cell.
2. A *wave* is the slices since the last one, with about three arcs for each list. Its records are
   sorted by place, a bucket at a time, into one *run* for each bucket.

    slice  | for each bucket, the word at which its records begin, and the end |  records
    run    | a byte for each place, that counts its cells |  the cells, place after place

Where a byte is `MANY`, the count is in a word before the cells. So a run takes about 8% more than
its cells, and whoever reads a bucket's runs side by side gets one whole list after another.
"""

import threading
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from graphtide.graph.adjacency.arcs import Arcs, Filter, arc_of, is_wanted
from graphtide.graph.adjacency.blocks import is_narrow, most_repeats, narrow_cell, put_cell
from graphtide.graph.adjacency.cells import WIDE, Adjacency, stride_of
from graphtide.graph.adjacency.entries import MAX_COPIES, NUMBER_SHIFT, TAG_BITS, Arc
from graphtide.graph.adjacency.lists import Lists
from graphtide.graph.checksums import Sums, note_arc
from graphtide.graph.columns import Column, Reservation, room_for
from graphtide.graph.records import TAG_MASK
from graphtide.kernels.compiling import inline, kernel, uncompiled
from graphtide.kernels.lanes import address_of, number_at, prefetch_at, put_at
from graphtide.kernels.threads import Pool, Work, claims, shard_of
from graphtide.protocol.arrays import Int32s, Int64s

Words = NDArray[np.uint32]

MANY = 255

# `shard_of` keeps a *group* of lists together, and repeats itself after a *lap* of groups.
_GROUP_BITS, _LAP_BITS = 6, 22
_RANK_BITS = 5  # a bucket has up to 2^this groups of each lap
_LEAST_DEALT = 1 << 15  # arcs, or the start of a slice would outweigh its records
_WORDS_FOR_A_LIST = 6  # in a wave
_LEAST_WAVE_WORDS, _MOST_WAVE_WORDS = 1 << 22, 1 << 31
_WAVES_TO_DOUBLE = 16  # where lists are long
_SLICES_AHEAD = 4


class Unsound(ValueError):
    """An arc names no vertex or has no copies, or the arcs do not fit any list."""


class Buckets(NamedTuple):
    """Bucket b is of allocator b modulo their number. In slices and waves it is 2b, or 2b + 1."""

    of_groups: Int32s  # by group of a lap: its bucket, and below that its rank
    groups: Int32s  # [buckets, ranks]

    def places_for(self, lists: int) -> int:
        """How many any bucket needs."""
        laps, rest = divmod(lists - 1, 1 << _LAP_BITS)
        ranks = self.of_groups[: 1 + (rest >> _GROUP_BITS)] & (1 << _RANK_BITS) - 1
        return (laps << _RANK_BITS) + int(ranks.max()) + 1 << _GROUP_BITS


class Wave(NamedTuple):
    words: Words
    starts: Int64s  # of each run, and the end
    places: int


@cache
def buckets_for(allocators: int) -> Buckets:
    """Neighbouring groups are in different buckets, since hubs have the lowest numbers."""
    groups = np.arange(1 << _LAP_BITS - _GROUP_BITS)
    owners = uncompiled(shard_of)(groups << _GROUP_BITS, allocators)
    order, counts = np.argsort(owners, kind="stable"), np.bincount(owners)
    of_an_owner = -(-counts.max() >> _RANK_BITS)
    ranks, turns = np.divmod(groups - (counts.cumsum() - counts).repeat(counts), of_an_owner)
    of_groups = np.empty(len(groups), np.int32)
    of_groups[order] = turns * allocators + owners[order] << _RANK_BITS | ranks
    members = np.zeros(of_an_owner * allocators << _RANK_BITS, np.int32)
    members[of_groups] = groups
    return Buckets(of_groups, members.reshape(-1, 1 << _RANK_BITS))


@inline
def list_at(buckets: Buckets, bucket: int, place: int) -> int:
    """Its number, if any list has that place."""
    group = buckets.groups[bucket, place >> _GROUP_BITS & (1 << _RANK_BITS) - 1]
    lap = place >> _GROUP_BITS + _RANK_BITS
    return lap << _LAP_BITS | group << _GROUP_BITS | place & (1 << _GROUP_BITS) - 1  # type: ignore[no-any-return]


class _Slice(NamedTuple):
    arcs: Arcs
    reverse: Filter
    is_plain: bool  # each arc, and its reverse, is one narrow cell with no payload
    buckets: Buckets
    cursors: Words  # by bucket


class _Dealer:
    """One thread's part of the next wave."""

    def __init__(self, buckets: Buckets) -> None:
        self.words, self.used, self.starts = Column(np.uint32), 0, list[int]()
        self.sizes = np.zeros(2 * len(buckets.groups), np.int64)  # in words of records
        self.cursors = np.zeros(len(self.sizes), np.uint32)
        self.held: list[Arcs] = []
        self.sums: Sums = np.zeros((1, 0), np.uint64)
        self.copies = 0


class Staging:
    """Any threads may `add` at once. Nothing else may be done meanwhile, not even to the lists.

    Each arc whose neighbour passes `reverse` is added in both directions. The lists' checksums are
    taken from the arcs as they are given, so they cover the building too.
    """

    def __init__(self, lists: Lists, pool: Pool, reverse: Filter) -> None:
        self.buckets, self.waves = buckets_for(len(lists.bookkeeping.allocators)), list[Wave]()
        self._lists, self._pool, self._reverse = lists, pool, reverse
        self._dealers: dict[int, _Dealer] = {}  # by thread
        self._sorted_words = 0

    @property
    def is_due(self) -> bool:
        """Whether to `sort` before adding much more. It may be asked while threads are adding."""
        full = max(_WORDS_FOR_A_LIST * len(self._lists.heads), _LEAST_WAVE_WORDS)
        full = min(max(full, self._sorted_words // _WAVES_TO_DOUBLE), _MOST_WAVE_WORDS)
        return sum(each.used for each in list(self._dealers.values())) >= full

    def add(self, arcs: Arcs) -> None:
        """They must not be changed afterwards. This or `sort` raises `Unsound`."""
        count = len(arcs.vertices)
        assert len(arcs.keys) == len(arcs.copies) == count
        assert arcs.attributes.size == count * self._lists.attribute_width
        if (dealer := self._dealers.get(threading.get_ident())) is None:
            dealer = self._dealers[threading.get_ident()] = _Dealer(self.buckets)
        dealer.held.append(arcs)
        if sum(len(each.copies) for each in dealer.held) * self._lists.arc_size >= _LEAST_DEALT:
            self._deal(dealer)

    def sort(self, *, is_last: bool = False) -> None:
        """Make a wave of all that has been added."""
        dealers = list(self._dealers.values())
        for dealer in dealers:
            self._deal(dealer)
        if slices := [each.words.array[at:].ctypes.data for each in dealers for at in each.starts]:
            sizes = np.sum([each.sizes for each in dealers], axis=0)
            self.waves.append(self._wave_of(np.array(slices), sizes))
            self._sorted_words += len(self.waves[-1].words)
        for each in dealers:
            self._lists.checksums.sums[:1, : each.sums.shape[1]] += each.sums
            self._lists.copies += each.copies
            each.words.shorten_to(each.used)
            each.used, each.starts, each.copies, each.sizes[:], each.sums[:] = 0, [], 0, 0, 0
        if is_last:
            self._dealers.clear()

    def _deal(self, dealer: _Dealer) -> None:
        if not dealer.held:
            return
        lists, arcs, dealer.held = self._lists.adjacency, Arcs.join(*dealer.held), []
        if more := self._lists.checksums.sums.shape[1] - dealer.sums.shape[1]:
            dealer.sums = np.pad(dealer.sums, ((0, 0), (0, more)))
        is_sound, is_plain = _survey(arcs, len(lists.heads))
        if not is_sound:
            raise Unsound("the edges are not those of any graph")
        is_plain &= not (lists.payload or self._reverse.mask or self._reverse.value)
        given = _Slice(arcs, self._reverse, is_plain, self.buckets, dealer.cursors)
        start = dealer.used
        stop = start + _measure(lists, given, dealer.sizes)
        dealer.words.extend_to(stop)
        dealer.copies += _deal(lists._replace(words=dealer.words.array[start:]), given, dealer.sums)
        dealer.starts.append(start)
        dealer.used = stop

    def _wave_of(self, slices: Int64s, sizes: Int64s) -> Wave:
        lists, places = self._lists.adjacency, self.buckets.places_for(len(self._lists.heads))
        cells = sizes // (2 + lists.payload + np.arange(len(sizes)) % 2)
        starts = np.append(0, (sizes - cells + cells // MANY + (sizes > 0) * places // 4).cumsum())
        total = int(starts[-1])
        wave = Wave(room_for(total, lists.words, Reservation(size_bytes=0))[:total], starts, places)
        cursors = np.empty((self._pool.cores, places), np.uint32)
        # Threads that wrote to one fresh huge page would wait for each other.
        grain = 1 + min(len(sizes) // (8 * self._pool.cores), (len(sizes) << 20) // (total + 1))
        self._pool.share(len(sizes), grain, _sort, lists, slices, wave, cursors)
        return wave


@kernel
def _survey(arcs: Arcs, lists: int) -> tuple[bool, bool]:
    """Whether they are sound, and whether each is one copy that fits a narrow cell both ways."""
    signs = keys = counts = 0
    for i in range(len(arcs.vertices)):
        vertex, neighbour, copies = arcs.vertices[i], arcs.keys[i] >> TAG_BITS, arcs.copies[i]
        signs |= vertex - 1 | lists - 1 - vertex | neighbour - 1 | lists - 1 - neighbour
        signs |= copies - 1 | MAX_COPIES - copies
        keys, counts = keys | arcs.keys[i] | vertex << TAG_BITS, counts | copies
    return signs >= 0, is_narrow(keys) and counts == 1


@inline
def _side_of(arcs: Arcs, i: int, side: int) -> tuple[int, int]:
    """The list and the key of an arc, or on side 1 of its reverse."""
    vertex, key = arcs.vertices[np.uint64(i)], arcs.keys[np.uint64(i)]
    if side == 0:
        return vertex, key
    return key >> TAG_BITS, vertex << TAG_BITS | key & TAG_MASK ^ 1


@inline
def _bucket_and_place(buckets: Buckets, number: int) -> tuple[int, int]:
    found = np.int64(buckets.of_groups[np.uint64((number & (1 << _LAP_BITS) - 1) >> _GROUP_BITS)])
    group = number >> _LAP_BITS << _RANK_BITS | found & (1 << _RANK_BITS) - 1
    return found >> _RANK_BITS, group << _GROUP_BITS | number & (1 << _GROUP_BITS) - 1  # type: ignore[return-value]


@inline
def _cells_for(lists: Adjacency, given: _Slice, i: int, side: int) -> tuple[int, int]:
    """How many, and 1 if they are wide."""
    number, key = _side_of(given.arcs, i, side)
    reverse, copies = given.reverse, given.arcs.copies[np.uint64(i)]
    is_added = is_wanted(reverse, number << NUMBER_SHIFT) if reverse.mask else reverse.value == 0
    is_wide = np.int64((copies > most_repeats(lists)) | (not is_narrow(key)))
    return (1 if is_wide else copies) * (is_added or side == 0), is_wide  # type: ignore[return-value]


@inline
def _count(lists: Adjacency, given: _Slice, i: int, side: int, is_plain: bool) -> None:
    cells, is_wide = (1, 0) if is_plain else _cells_for(lists, given, i, side)
    bucket, _ = _bucket_and_place(given.buckets, _side_of(given.arcs, i, side)[0])
    given.cursors[np.uint64(2 * bucket + is_wide)] += cells


@kernel
def _measure(lists: Adjacency, given: _Slice, sizes: Int64s) -> int:
    """Set where each bucket's records will begin in a slice, and return how long that is."""
    cursors, count = given.cursors, len(given.arcs.vertices)
    cursors[:] = 0
    for i in range(count if given.is_plain else 0):
        _count(lists, given, i, 0, True)
        _count(lists, given, i, 1, True)
    for i in range(0 if given.is_plain else 2 * count):
        _count(lists, given, i >> 1, i & 1, False)
    total = len(cursors) + 2
    for bucket in range(len(cursors)):
        words = cursors[bucket] * (1 + stride_of(lists, WIDE * (bucket & 1)))
        cursors[bucket], total = total, total + words
        sizes[bucket] += words
    return total


@inline
def _put_plain(into: Adjacency, given: _Slice, i: int, side: int, sums: Sums) -> None:
    number, key = _side_of(given.arcs, i, side)
    bucket, place = _bucket_and_place(given.buckets, number)
    at = address_of(into.words, 0) + 4 * np.int64(given.cursors[np.uint64(2 * bucket)])
    given.cursors[np.uint64(2 * bucket)] += 2
    put_at(at, 0, narrow_cell(key) << 32 | place)
    prefetch_at(at + 64)
    bare = Adjacency(into.heads, into.words, into.directories, 0, 0, 0, into.multiplier)
    note_arc(sums, 0, bare, number, Arc(key, 0), 1)


@inline
def _put(into: Adjacency, given: _Slice, i: int, side: int, sums: Sums) -> int:
    """Returns how many copies."""
    number, key = _side_of(given.arcs, i, side)
    cells, is_wide = _cells_for(into, given, i, side)
    arc, copies = Arc(key, arc_of(given.arcs, i).attributes), given.arcs.copies[i] * (cells > 0)
    bucket, place = _bucket_and_place(given.buckets, number)
    at = np.int64(given.cursors[np.uint64(2 * bucket + is_wide)])
    for _ in range(cells):
        into.words[np.uint64(at)] = place
        put_cell(into, at + 1, WIDE * is_wide, arc, copies)  # type: ignore[arg-type]
        at += 1 + stride_of(into, WIDE * is_wide)
    given.cursors[np.uint64(2 * bucket + is_wide)] = at
    prefetch_at(address_of(into.words, at + 16))  # type: ignore[arg-type]
    note_arc(sums, 0, into, number, arc, copies)
    return copies  # type: ignore[no-any-return]


@kernel
def _deal(into: Adjacency, given: _Slice, sums: Sums) -> int:
    """Write a slice to the start of `into.words`. Returns how many copies it has."""
    cursors, count = given.cursors, len(given.arcs.vertices)
    into.words[0], dealt = cursors[0], 2 * count * given.is_plain
    for i in range(count if given.is_plain else 0):
        _put_plain(into, given, i, 0, sums)
        _put_plain(into, given, i, 1, sums)
    for i in range(0 if given.is_plain else 2 * count):
        dealt += _put(into, given, i >> 1, i & 1, sums)
    for bucket in range(len(cursors)):
        into.words[bucket + 1] = cursors[bucket]
    return dealt


@inline
def word_at(address: int, word: int) -> int:
    return np.int64(number_at(address, word, np.uint32(0)))  # type: ignore[return-value]


@inline
def _records_in(slices: Int64s, index: int, bucket: int) -> tuple[int, int]:
    """Their first word, and their end. It starts fetching those of a later slice."""
    prefetch_at(slices[min(index + 2 * _SLICES_AHEAD, len(slices) - 1)] + 4 * bucket)
    later = slices[min(index + _SLICES_AHEAD, len(slices) - 1)]
    first = word_at(later, bucket)
    for word in range(first, min(word_at(later, bucket + 1) + 15, first + 512), 16):
        prefetch_at(later + 4 * word)
    return word_at(slices[index], bucket), word_at(slices[index], bucket + 1)


@inline
def _sort_run(slices: Int64s, bucket: int, stride: int, run: int, cursors: Words) -> None:
    cursors[:] = 0
    for index, source in enumerate(slices):
        word, stop = _records_in(slices, index, bucket)
        while word < stop:
            cursors[np.uint64(word_at(source, word))] += 1
            word += 1 + stride
    at = len(cursors) // 4
    for place, cells in enumerate(cursors):
        put_at(run, place, np.uint8(min(cells, MANY)))
        if cells >= MANY:
            put_at(run, at, cells)
            at += 1
        cursors[place], at = at, at + np.int64(cells) * stride  # type: ignore[assignment]
    for index, source in enumerate(slices):
        word, stop = _records_in(slices, index, bucket)
        while word < stop:
            own = np.uint64(word_at(source, word))
            at = np.int64(cursors[own])  # type: ignore[assignment]
            for each in range(stride):
                put_at(run, at + each, np.uint32(word_at(source, word + 1 + each)))
            cursors[own], word = at + stride, word + 1 + stride


@kernel
def _sort(work: Work, lists: Adjacency, slices: Int64s, wave: Wave, cursors: Words) -> None:
    for some in claims(work):
        for bucket in some:
            if wave.starts[bucket] == wave.starts[bucket + 1]:
                continue
            run, own = address_of(wave.words, wave.starts[bucket]), cursors[work.thread]
            stride = stride_of(lists, WIDE * (bucket & 1))
            if stride == 1:
                _sort_run(slices, bucket, 1, run, own)  # compiled apart, without the inner loop
            else:
                _sort_run(slices, bucket, stride, run, own)
