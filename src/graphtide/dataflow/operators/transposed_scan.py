"""A dense pass over all hubs from their senders' side, for a layer that only sums wide rows.

An ordinary scan fetches a row for each arc. This one fetches each row once, and adds it to every
hub that it reaches. The hubs' sums would not fit a core's cache, so a task takes one *strip* of
`LANES` columns of one limb, for some of the senders. The arcs are listed once for all strips, in
*groups* of a few senders, whose terms then fit the first cache.
With two limbs, a group's terms go into the lower one whole if they can, and the upper passes it by.

    item | the hub's slot and relation: 24 | the sender's place in its group: 7 |

It finds arcs as deltas do, and gives the bits of a scan. See journal/transposed-scan.md.
"""

import math
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators import aggregators
from graphtide.dataflow.operators.aggregators import DEGREE, Totals, relation_of, sums
from graphtide.dataflow.operators.aggregators.messages import ArcMessage, lanes_of
from graphtide.dataflow.operators.delta_queues import ARCS_SIFTED_AT_ONCE, OTHER_SIDE, list_arcs
from graphtide.dataflow.operators.differences import only_sums
from graphtide.dataflow.operators.scan import LayerInputs
from graphtide.graph.adjacency.cells import MOST_CELLS_IN_A_BLOCK
from graphtide.graph.adjacency.entries import MAX_COPIES, NUMBER_SHIFT
from graphtide.graph.adjacency.walks import (
    EVERY_LIST,
    LISTS_AT_ONCE,
    Walk,
    find_blocks,
    most_cells_at_once,
    walk_blocks,
    walk_short_lists,
)
from graphtide.graph.columns import Column
from graphtide.graph.number_sets import is_member
from graphtide.graph.partition import Partition
from graphtide.graph.views import HubSet
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    BIAS,
    CACHE_LINE_BYTES,
    LANES,
    Lanes,
    address_of,
    aligned_zeros,
    any_lane,
    load,
    prefetch_near,
    size_of,
    splat,
    store,
)
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Bools, Floats, Int32s, Int64s

LEAST_LINES = 4  # of a row. A narrower one is fetched in the time that it takes to list an arc
LEAST_ARCS_OF_A_SENDER = 4  # into hubs, on average
LARGEST_SUM = 1 << 60  # in one word: a power of two

_MOST_STRIP_BYTES = 4 << 20  # for all hubs
_MOST_ITEMS = 1 << 28  # so many halves of terms add up within a word
_TASKS_FOR_A_CORE = 3
_PLACE_BITS = LISTS_AT_ONCE.bit_length() - 1
_STRIP_BYTES = 8 * LANES
_SENDER_BYTES = 13  # among all senders, and in its group
_HALF_BITS = 32
_HUBS_AT_ONCE = 64
_ITEMS_UNCHECKED = 512  # whose terms add up to `LARGEST_SUM` at most
_FIRST, _STOP, _COUNT, _SENDERS = range(4)  # the columns of a group
_WHOLE = -1  # in place of a limb
_ITEMS, _GROUPS = 0, 8  # counters


class _Listing(NamedTuple):
    items: Int32s
    groups: Int32s
    taken: Int64s  # more items than there is room for, if the listing has failed
    counts: Int64s  # [threads, slots * (relations + 1)]; the last are arcs that carry no message


class _Strips(NamedTuple):
    """Each task's sums. Before one overflows its word, its high half is moved apart."""

    low: Int64s  # [tasks, slots * relations, LANES], plus `largest`
    high: Int64s
    have_high: Bools  # by task
    terms: Int64s  # [threads, `LISTS_AT_ONCE`, LANES]: working space
    are_whole: Bools  # [groups, strips of one limb]: which have gone into the lower limb
    largest: int


class TransposedScan:
    """The memory for one at a time."""

    def __init__(self, graph: Partition) -> None:
        self._graph, cores = graph, graph.pool.cores
        self._items, self._groups = Column(np.int32), Column(np.int32, _SENDERS + LISTS_AT_ONCE)
        self._low, self._high = Column(np.int64), Column(np.int64)
        self._terms = aligned_zeros((cores, LISTS_AT_ONCE, LANES), np.int64)
        cells = ARCS_SIFTED_AT_ONCE + MOST_CELLS_IN_A_BLOCK + LANES
        self._arcs = np.empty((cores, 3, cells), np.int64)
        self._found = np.empty((cores, most_cells_at_once(graph.adjacency) + 1), np.int32)

    def size_bytes(self, aggregation: Aggregation, cells: int) -> int:
        """What it takes for a layer, if the hubs have so many."""
        if not self._suits(aggregation, cells):
            return 0
        strips = self._count_tasks(aggregation) * self._count_rows(aggregation)
        of_senders = _SENDER_BYTES * min(len(self._graph.ids), cells)
        return 4 * _room_for(cells) + of_senders + 2 * _STRIP_BYTES * strips

    def run(
        self, inputs: LayerInputs, totals: Totals, slots: Int64s, is_forced: bool = False
    ) -> int:
        """Set the totals of all owned hubs, given their slots. Returns how many arcs it has added.

        That is 0 if it has done nothing, since an ordinary scan is cheaper. It is forced only so
        that its kernels are compiled.
        """
        graph, aggregation, pool = self._graph, inputs.weights.aggregation, self._graph.pool
        if not self._suits(aggregation, 0):
            return 0
        cells = int(graph.lengths(graph.hub_slots.vertices[slots]).sum())
        senders = graph.list_sources() if cells else slots[:0]
        is_worth_it = is_forced or cells > LEAST_ARCS_OF_A_SENDER * len(senders)
        if not (is_worth_it and self._suits(aggregation, cells)):
            return 0
        if not (listing := self._list(aggregation, senders, cells)):
            return 0
        shape = self._count_tasks(aggregation), self._count_rows(aggregation), LANES
        size = math.prod(shape)
        halves = (each.with_room(size).reshape(shape) for each in (self._low, self._high))
        are_whole = np.zeros((len(listing.groups), aggregation.width // LANES), np.bool_)
        flags = np.zeros(shape[0], np.bool_), self._terms, are_whole, LARGEST_SUM
        strips = _Strips._make([*halves, *flags])
        arguments = aggregation, inputs.versions.rows, listing, strips
        for limb in range(aggregation.limbs):
            pool.share(shape[0] // aggregation.limbs, 1, _add_strips, *arguments, limb)
        pool.share(len(slots), _HUBS_AT_ONCE, _join, aggregation, listing, strips, slots, totals)
        return len(listing.items)

    def _suits(self, aggregation: Aggregation, cells: int) -> bool:
        is_plain = only_sums(aggregation) and not (aggregation.has_offsets or self._graph.latest)
        fits = _STRIP_BYTES * self._count_rows(aggregation) <= _MOST_STRIP_BYTES
        is_wide = aggregation.cache_lines >= LEAST_LINES
        return is_plain and is_wide and fits and _room_for(cells) <= _MOST_ITEMS

    def _count_rows(self, aggregation: Aggregation) -> int:
        return len(self._graph.hub_slots.vertices) * aggregation.relations

    def _count_tasks(self, aggregation: Aggregation) -> int:
        strips, cores = aggregation.width // LANES, self._graph.pool.cores
        parts = -(-_TASKS_FOR_A_CORE * cores // strips) if cores > 1 else 1
        return parts * aggregation.limbs * strips

    def _list(self, aggregation: Aggregation, senders: Int64s, cells: int) -> _Listing | None:
        """None if the arcs have too many copies."""
        graph, pool, view = self._graph, self._graph.pool, self._graph.neighbours
        hubs = graph.hub_set(are_parts=False)
        counts = np.zeros((pool.cores, len(hubs.vertices) * (aggregation.relations + 1)), np.int64)
        items, taken = self._items.with_room(_room_for(cells)), np.zeros(_GROUPS + 1, np.int64)

        def follow(walk: Walk, senders: Int64s) -> None:
            self._groups.extend_to(taken[_GROUPS] - -walk.steps // pool.grain(walk.grain))
            listing = _Listing(items, self._groups.array, taken, counts)
            arguments = aggregation, walk, senders, hubs, listing, self._arcs, self._found
            pool.share(walk.steps, walk.grain, _list_items, *arguments)

        follow(walk := walk_short_lists(pool, view.lists, senders, len(hubs.vertices)), senders)
        if graph.has_links:
            places = view.slots[walk.hashed].astype(np.int64)
            follow(walk_blocks(pool, view.links, places), walk.hashed)
        if taken[_ITEMS] > len(items):
            return None
        return _Listing(items[: taken[_ITEMS]], self._groups.array[: taken[_GROUPS]], taken, counts)


def _room_for(cells: int) -> int:
    """A cell with several copies is as many items."""
    return cells + cells // 4 + LISTS_AT_ONCE


@inline
def _sift(
    aggregation: Aggregation, hubs: HubSet, arcs: Int64s, listed: int, found: Int32s, counts: Int64s
) -> int:
    """Make items of those of the listed arcs that lead to hubs. Returns how many, room or not."""
    entries, places, relations, kept, count = arcs[0], arcs[1], aggregation.relations, 0, 0
    for i in range(listed):
        entry = entries[i]
        entries[np.uint64(kept)], places[np.uint64(kept)] = entry, places[i]
        kept += is_member(hubs.members, entry >> NUMBER_SHIFT)
    for i in range(kept):
        slot, copies = hubs.slots[np.uint64(entries[i] >> NUMBER_SHIFT)], entries[i] & MAX_COPIES
        relation = relation_of(aggregation, entries[i] ^ OTHER_SIDE)
        counted_as = relations if relation < 0 else relation
        counts[np.uint64(slot * (relations + 1) + counted_as)] += copies
        item = slot * relations + relation << _PLACE_BITS | places[i]
        copies *= relation >= 0
        if copies == 1 and count < len(found):
            found[np.uint64(count)] = item
        else:
            found[count : count + copies] = item
        count += copies
    return count


@kernel
def _list_items(
    work: Work,
    aggregation: Aggregation,
    walk: Walk,
    senders: Int64s,
    hubs: HubSet,
    listing: _Listing,
    all_arcs: Int64s,
    all_found: Int32s,
) -> None:
    arcs, found, counts = all_arcs[work.thread], all_found[work.thread], listing.counts[work.thread]
    for steps in claims(work):
        blocks, places = find_blocks(walk, work.thread, steps, EVERY_LIST)
        group, listed, count = listing.groups[fetch_add(listing.taken, _GROUPS, 1)], 0, 0
        for i, place in enumerate(places):
            group[_SENDERS + i] = senders[place]
            listed = list_arcs(walk.lists, blocks[i], i, arcs, listed)
            if listed >= ARCS_SIFTED_AT_ONCE or i == len(places) - 1:
                count += _sift(aggregation, hubs, arcs, listed, found[count:], counts)
                listed = 0
        first = fetch_add(listing.taken, _ITEMS, count if count <= len(found) else 2 * _MOST_ITEMS)
        if count <= len(found) and first + count <= len(listing.items):
            group[_FIRST], group[_STOP], group[_COUNT] = first, first + count, len(places)
            items = listing.items[first : first + count]
            for i in range(count):
                items[i] = found[i]


@inline
def _add_items(items: Int32s, terms: Int64s, strips: _Strips, task: int) -> None:
    low = strips.low[task]
    for first in range(0, len(items), _ITEMS_UNCHECKED):
        some, union = items[first : first + _ITEMS_UNCHECKED], splat(0)
        for item in some:
            row, place = item >> _PLACE_BITS, item & LISTS_AT_ONCE - 1
            total = load(low, 0, row * LANES) + load(terms, 0, place * LANES)
            store(low, 0, row * LANES, total)
            union = union | total
        for item in some[: len(some) * _is_too_large(strips, union)]:
            if _is_too_large(strips, load(low, item >> _PLACE_BITS, 0)):
                _move_high_half(strips, task, item >> _PLACE_BITS)


@inline
def _is_too_large(strips: _Strips, low: Lanes) -> bool:
    return any_lane(low & splat(-2 * strips.largest) != splat(0))  # type: ignore[no-any-return]


@inline
def _move_high_half(strips: _Strips, task: int, row: int) -> None:
    low, high, largest = strips.low[task], strips.high[task], splat(strips.largest)
    if not strips.have_high[task]:
        high[:], strips.have_high[task] = 0, True
    total = load(low, row, 0) - largest
    store(high, row, 0, load(high, row, 0) + (total >> splat(_HALF_BITS)))
    store(low, row, 0, (total & splat((1 << _HALF_BITS) - 1)) + largest)


@inline
def _find_terms(
    aggregation: Aggregation,
    rows: Floats,
    limb: int,
    column: int,
    group: Int32s,
    later: Int32s,
    terms: Int64s,
) -> bool:
    """Those of a limb, or whole ones for `_WHOLE`. Says whether they are of use.

    It starts fetching a later group's.
    """
    size, union = size_of(aggregation.identity), splat(0)
    for place in range(max(group[_COUNT], later[_COUNT])):
        for line in range(0, LANES * size, CACHE_LINE_BYTES):
            prefetch_near(address_of(rows, later[_SENDERS + place]) + column * size + line)
        if place < group[_COUNT]:
            message = ArcMessage(address_of(rows, group[_SENDERS + place]), 0, 0)
            if limb == _WHOLE:
                term = sums.whole_term(
                    lanes_of(aggregation, message, column), aggregation.scales[0]
                )
            else:
                term = sums.term(aggregation, message, limb, column)
            store(terms, place, 0, term - splat(BIAS))
            union = union | term
    return sums.are_small(union)


@kernel
def _add_strips(
    work: Work,
    aggregation: Aggregation,
    rows: Floats,
    listing: _Listing,
    strips: _Strips,
    limb: int,
) -> None:
    count, groups, terms = aggregation.width // LANES, listing.groups, strips.terms[work.thread]
    parts, is_hopeful = work.count // count, limb == 0 and sums.may_add_whole(aggregation)
    for tasks in claims(work):
        part, strip = divmod(tasks.start, count)
        task = (part * aggregation.limbs + limb) * count + strip
        strips.low[task] = strips.largest
        for number in range(part * len(groups) // parts, (part + 1) * len(groups) // parts):
            if strips.are_whole[number, strip]:
                continue
            given = strip * LANES, groups[number], groups[min(number + 1, len(groups) - 1)], terms
            if is_hopeful and _find_terms(aggregation, rows, _WHOLE, *given):
                strips.are_whole[number, strip] = True
            else:
                _find_terms(aggregation, rows, limb, *given)
            items = listing.items[groups[number, _FIRST] : groups[number, _STOP]]
            _add_items(items, terms, strips, task)


@kernel
def _join(
    work: Work,
    aggregation: Aggregation,
    listing: _Listing,
    strips: _Strips,
    slots: Int64s,
    totals: Totals,
) -> None:
    state, relations = sums.Sums(totals.sums, totals.carries), aggregation.relations
    count = aggregation.limbs * aggregation.width // LANES
    for some in claims(work):
        for slot in slots[some.start : some.stop]:
            aggregators.clear(aggregation, totals, slot)
            for relation in range(relations + 1):
                arcs = 0
                for counts in listing.counts:
                    arcs += counts[slot * (relations + 1) + relation]
                totals.counts[slot, relation] += arcs * (relation < relations)
                totals.counts[slot, DEGREE] += arcs
        for task in range(len(strips.low)):
            for slot in slots[some.start : some.stop]:
                for relation in range(relations):
                    row = slot * relations + relation
                    cell = (relation * count + task % count) * LANES
                    low = load(strips.low[task], row, 0) - splat(strips.largest)
                    sums.add_copies(state, slot, cell, low, 1)
                    if strips.have_high[task]:
                        sums.add_high_halves(state, slot, cell, load(strips.high[task], row, 0))
        for slot in slots[some.start : some.stop]:
            sums.carry_up(aggregation, state, slot)
