"""Following changes along their arcs to hubs, as deltas.

In a window, a hub's aggregates go from the old arcs and old rows to the new ones in two steps. Arcs
that came or went are applied with the old rows. Then each changed row is *pushed*, as new minus
old, along the arcs that exist now. A delta costs the same whatever the hub's degree.

Any thread finds deltas, and queues them for the thread that owns the hub's slot. When the queues
are full, the owners apply what they have, and the search goes on. So a window of any size needs
the same memory. A queued delta is two words, and then the address of the arc's attributes, if any.

    | the sender's `Versions.slots`: 31 | the hub's slot: 31 | kind: 2 |   | the hub's entry: 64 |

A pushed delta has a *pair* in place of `Versions.slots`: a copy of the sender's old and new rows,
side by side in a small array. Among all rows, the new one would cost each delta a page walk.
"""

from functools import cached_property
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.operators.aggregators.messages import bytes_read, tag_of
from graphtide.dataflow.operators.aggregators.shapes import as_one_line, is_one_line
from graphtide.dataflow.operators.hub_aggregates import (
    apply_delta,
    finish_delta,
    prefetch_rankings,
    prefetch_state,
)
from graphtide.dataflow.operators.hub_marks import DUE, LOST, SCANNED, Marks, extend_list
from graphtide.dataflow.operators.hub_state import HubState
from graphtide.dataflow.operators.scan import copy_narrow_cells
from graphtide.graph.arcs import Arcs
from graphtide.graph.buckets import IdTable, look_up_present
from graphtide.graph.cells import Adjacency, attributes_at, entry_at, length_of, stride_of
from graphtide.graph.columns import Column, Reservation
from graphtide.graph.entries import COPY_BITS, MAX_COPIES, NUMBER_SHIFT, Arc
from graphtide.graph.number_sets import Members, is_member, prefetch_member
from graphtide.graph.pages import MOST_CELLS_IN_A_BLOCK
from graphtide.graph.partition import Partition
from graphtide.graph.rows import Versions, address_in
from graphtide.graph.views import HubSet
from graphtide.graph.walks import (
    LISTS_AT_ONCE,
    Walk,
    find_blocks,
    most_cells_at_once,
    walk_blocks,
    walk_short_lists,
)
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    CACHE_LINE_BYTES,
    LANES,
    address_of,
    copy_row,
    prefetch,
    prefetch_at,
    prefetch_row,
    splat,
    store,
)
from graphtide.kernels.queues import RUN, Queues, empty_queues, receive, send
from graphtide.kernels.threads import Work, claims
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Floats, Int32s, Int64s

QUEUED_DELTAS = 1 << 18  # for each core, before they are applied

WENT, CAME, PUSHED = 1, 2, 3  # a delta's kinds: it has an old message, a new one, or both
SLOT_SHIFT, UNDO_SHIFT = 2, 33
FIELD_MASK = (1 << 31) - 1

_AHEAD = 32
_ARCS_SIFTED_AT_ONCE = 512
_BELOW_NUMBER = (1 << NUMBER_SHIFT) - 1
_OTHER_SIDE = 1 << COPY_BITS  # turns an entry's tag into that of the reverse arc
_RUN_SHIFT = 40  # one counter has the runs above this bit, and their items below it
_ARCS_AT_ONCE = 1 << 11
_PAIRS_BYTES = 2 << 20  # for each core
_PAIRS_TAKEN = 8  # the counter of those, in a cache line of its own
_DELTAS_AT_ONCE = 256  # first halves, before their second halves
_DELTAS_FOR_A_THREAD = 1 << 10
_STEPS_FOR_AN_OWNER = 128
_OWNERS_FOR_A_CORE = 8  # so that a giant's owner does not hold up the rest
_LEAST_OWNERS, _MOST_OWNERS = 64, 256  # of a large window: an owner's hubs should fit the cache
_LEAST_SHIFT = 4  # so that no two threads write to one cache line
_RUNS_FOR_AN_OWNER = 16  # of slots. More would spread it over more pages, and fewer be less even
_LOOKED_UP_AT_ONCE = 1 << 10


class Receivers(NamedTuple):
    """Some hubs of one layer, and all that their deltas are made of."""

    hubs: HubSet
    state: HubState
    marks: Marks
    aggregation: Aggregation
    lists: Adjacency
    versions: Versions
    debts: Int32s  # by slot, of cached vertices only
    delta_cost: int


class Targets(NamedTuple):
    """Whom one update's deltas are for. One search finds those for hubs and cached vertices."""

    hubs: Receivers
    cached: Receivers | None
    members: Members  # of both
    table: IdTable  # the cached vertices' slots
    links: list[Adjacency]


class _Outbox(NamedTuple):
    queues: Queues  # the owners of hubs, and then as many of cached vertices if there are any
    hubs: HubSet  # its members are all the targets
    table: IdTable
    sought: Int64s  # [threads, 3, `_LOOKED_UP_AT_ONCE`]: working space
    arcs: Int64s  # [threads, 4, cells]: likewise
    owners: int  # of each kind
    shifts: tuple[int, int]  # for each kind, 2^this slots in a row have one owner
    sent: Int64s  # counters: see `_RUN_SHIFT` and `_PAIRS_TAKEN`
    limit: int  # of items, beyond which no thread claims more work
    most_pairs: int  # likewise


class Deltas:
    """The queues of one update at a time."""

    def __init__(self, graph: Partition, counters: Counters) -> None:
        self._graph, self._counters, cores = graph, counters, graph.pool.cores
        self._limit, self._width = QUEUED_DELTAS * cores, 2 + bool(graph.widths.payload)
        self._room = self._limit + cores * (RUN + most_cells_at_once(graph.adjacency))
        self._sought = np.empty((cores, 3, _LOOKED_UP_AT_ONCE), np.int64)
        cells = _ARCS_SIFTED_AT_ONCE + MOST_CELLS_IN_A_BLOCK + LANES
        self._arcs = np.empty((cores, 4, cells), np.int64)
        self._pairs = Column(np.uint8, reserved=Reservation(0, is_dense=cores > 1))

    def size_bytes(self, deltas: int, row_bytes: int) -> int:
        """What the queues take in a window with so many."""
        boxed = min(deltas, RUN) * self._graph.pool.cores
        of_pairs = min(_PAIRS_BYTES * self._graph.pool.cores, 2 * deltas * row_bytes)
        return 8 * self._width * (min(deltas, self._room) + 2 * boxed) + of_pairs

    def apply_arcs(self, targets: Targets, arcs: Arcs, *, are_by_slot: bool) -> None:
        """Those that came or went, by vertex or by the hub's slot. Each gets its own in order."""
        pool, undo_slots = self._graph.pool, targets.hubs.versions.slots
        grain = pool.grain(_ARCS_AT_ONCE)
        size = min(self._limit, grain * len(self._queues.starts))
        for first in range(0, len(arcs.copies), size):
            count = min(size, len(arcs.copies) - first)
            outbox = self._outbox(targets, count // 8)
            arguments = (arcs, are_by_slot, first, undo_slots, outbox)
            queued = sum(pool.share(count, grain, _queue_arcs, *arguments))
            self._deliver(targets, outbox, -(-count // grain), queued)

    def push(self, targets: Targets, changed: Int64s) -> None:
        """These vertices' rows, which are in place."""
        pool, view = self._graph.pool, self._graph.neighbours
        if view.counted:
            walk = walk_short_lists(pool, view.links, changed, len(changed))
        else:
            walk = walk_short_lists(pool, view.lists, changed, len(targets.hubs.hubs.vertices))
        self._push_along(targets, walk, changed, view.sources)
        for links in targets.links if len(hubs := walk.hashed) else ():
            places = hubs if view.counted else view.slots[hubs].astype(np.int64)
            self._push_along(targets, walk_blocks(pool, links, places), hubs, view.sources)

    @cached_property
    def _queues(self) -> Queues:
        cores = self._graph.pool.cores
        owners = 2 * max(_LEAST_OWNERS, cores, min(_OWNERS_FOR_A_CORE * cores, _MOST_OWNERS))
        return empty_queues(self._room, self._room // _ARCS_AT_ONCE, owners, self._width, cores)

    def _outbox(self, targets: Targets, steps: int) -> _Outbox:
        owners = 1 + steps // self._graph.pool.grain(_STEPS_FOR_AN_OWNER)
        owners = min(owners, self._queues.owners // 2)

        def shift_for(receivers: Receivers) -> int:
            run = len(receivers.hubs.vertices) // (_RUNS_FOR_AN_OWNER * owners)
            return max(_LEAST_SHIFT, run.bit_length() - 1)

        return _Outbox(
            self._queues._replace(owners=owners << bool(targets.cached)),
            targets.hubs.hubs._replace(members=targets.members),
            targets.table,
            self._sought,
            self._arcs,
            owners,
            (shift_for(targets.hubs), shift_for(targets.cached or targets.hubs)),
            np.zeros(_PAIRS_TAKEN + 1, np.int64),
            self._limit,
            self._most_pairs(targets.hubs.versions.rows),
        )

    def _most_pairs(self, rows: Floats) -> int:
        return 1 + _PAIRS_BYTES * self._graph.pool.cores // (2 * rows.strides[0])

    def _pairs_like(self, rows: Floats) -> Floats:
        count = 2 * (self._most_pairs(rows) + self._graph.pool.cores * LISTS_AT_ONCE)
        return self._pairs.with_room(count * rows.strides[0]).view(rows.dtype).reshape(count, -1)

    def _push_along(self, targets: Targets, walk: Walk, senders: Int64s, sources: Members) -> None:
        first, versions = 0, targets.hubs.versions
        while first < walk.steps:
            outbox = self._outbox(targets, walk.steps)
            arguments = (
                walk,
                first,
                senders,
                sources,
                versions,
                self._pairs_like(versions.rows),
                outbox,
            )
            share = self._graph.pool.share
            first += max(share(walk.steps - first, walk.grain, _queue_pushes, *arguments))
            self._deliver(targets, outbox, *divmod(int(outbox.sent[0]), 1 << _RUN_SHIFT))

    def _deliver(self, targets: Targets, outbox: _Outbox, runs: int, count: int) -> None:
        queues = outbox.queues._replace(owners=outbox.owners)
        self._apply(targets.hubs, queues, runs, count)
        if targets.cached and count:
            starts = queues.starts[:runs, outbox.owners : 2 * outbox.owners + 1].copy()
            count = int((starts[:, -1] - starts[:, 0]).sum()) // queues.width
            self._apply(targets.cached, queues._replace(starts=starts), runs, count)

    def _apply(self, receivers: Receivers, queues: Queues, runs: int, count: int) -> None:
        if count:
            pool, owners = self._graph.pool, queues.owners
            each = max(1, owners * _DELTAS_FOR_A_THREAD // count)
            queues = queues._replace(starts=queues.starts[:runs])
            arguments = receivers, self._pairs_like(receivers.versions.rows), queues
            applied = pool.share(owners, 1, _apply_queued, *arguments, per_thread=each)
            self._counters.deltas += sum(applied)


@inline
def _give_slot(outbox: _Outbox, thread: int, i: int, slot: int, kind: int) -> None:
    queues, at = outbox.queues, np.uint64(i * outbox.queues.width)
    box, mixed = queues.boxes[thread], (slot >> outbox.shifts[kind]) * 40503 & 0xFFFF
    box[at] = box[at] & ~(FIELD_MASK << SLOT_SHIFT) | slot << SLOT_SHIFT
    queues.addressees[thread][np.uint64(i)] = (kind << 16 | mixed) * outbox.owners >> 16


@kernel
def _address(outbox: _Outbox, thread: int, count: int) -> None:
    """The deltas in the thread's box have their targets' numbers. Give them slots, and owners."""
    box, width, slots = outbox.queues.boxes[thread], outbox.queues.width, outbox.hubs.slots
    space = outbox.sought[thread]
    places, numbers, found = space[0], space[1], space[2]
    for first in range(0, count, _LOOKED_UP_AT_ONCE):
        some, cached = min(_LOOKED_UP_AT_ONCE, count - first), 0
        for i in range(some):
            later = box[np.uint64(min(first + i + 2 * _AHEAD, count - 1) * width)]
            prefetch(slots, later >> SLOT_SHIFT & FIELD_MASK)
            numbers[i] = box[np.uint64((first + i) * width)] >> SLOT_SHIFT & FIELD_MASK
            found[i] = slots[np.uint64(numbers[i])]
        for i in range(some):
            _give_slot(outbox, thread, first + i, found[i], 0)
            places[np.uint64(cached)], numbers[np.uint64(cached)] = first + i, numbers[i]
            cached += found[i] == 0
        look_up_present(outbox.table, numbers[:cached], found[:cached])
        for i in range(cached):
            _give_slot(outbox, thread, places[i], found[i], 1)


@kernel
def _queue_arcs(
    work: Work, arcs: Arcs, are_by_slot: bool, first: int, undo_slots: Int32s, outbox: _Outbox
) -> int:
    """Returns how many it queued."""
    queued = 0
    hubs, width, box = outbox.hubs, outbox.queues.width, outbox.queues.boxes[work.thread]
    for some in claims(work):
        count = 0
        for i in range(first + some.start, first + some.stop):
            later = min(i + _AHEAD, first + some.stop - 1)
            hub, copies, at = arcs.vertices[i], arcs.copies[i], count * width
            if are_by_slot:
                prefetch(hubs.vertices, arcs.vertices[later])
                hub = hubs.vertices[hub]
            else:
                prefetch_member(hubs.members, arcs.vertices[later])
            entry = arcs.keys[i] << COPY_BITS | abs(copies)
            kind = CAME if copies > 0 else WENT
            box[at + width - 1] = address_of(arcs.attributes, i)
            box[at], box[at + 1] = hub << SLOT_SHIFT | kind, entry
            count += is_member(hubs.members, hub) & (copies != 0)
        for i in range(count):
            prefetch(undo_slots, box[min(i + _AHEAD, count - 1) * width + 1] >> NUMBER_SHIFT)
            box[i * width] |= np.int64(undo_slots[box[i * width + 1] >> NUMBER_SHIFT]) << UNDO_SHIFT
        _address(outbox, work.thread, count)
        places = range(some.start, some.start + count)
        send(outbox.queues, work.thread, some.start // work.grain, places)
        queued += count
    return queued


@kernel
def _send_pushes(outbox: _Outbox, thread: int, count: int) -> None:
    if count:
        run, first = divmod(fetch_add(outbox.sent, 0, 1 << _RUN_SHIFT | count), 1 << _RUN_SHIFT)
        _address(outbox, thread, count)
        send(outbox.queues, thread, run, range(first, first + count))


@inline
def _is_full(outbox: _Outbox) -> bool:
    items, pairs = outbox.sent[0] & (1 << _RUN_SHIFT) - 1, outbox.sent[_PAIRS_TAKEN]
    return items >= outbox.limit or pairs >= outbox.most_pairs  # type: ignore[no-any-return]


@inline
def _old_row(versions: Versions, sender: int, place: int) -> tuple[Floats, int]:
    """Where it is. As a rule the senders are the undo log's own list, which saves a look-up."""
    if place < len(versions.changed) and versions.changed[place] == sender:
        return versions.undo, place
    slot = versions.slots[sender]
    return (versions.undo, slot - 1) if slot else (versions.rows, sender)


@inline
def _list_arcs(lists: Adjacency, block: int, sender: int, arcs: Int64s, filled: int) -> int:
    """Append its entries to `arcs[0]`, with the sender and the attributes. Returns the new count."""
    length = length_of(block)
    for cell in range(0, length, LANES):
        store(arcs, 1, filled + cell, splat(sender))
    if stride_of(lists, block) == 1:
        copy_narrow_cells(lists, block, range(length), address_of(arcs[0], filled))
        return filled + length
    for cell in range(length):
        arcs[0, filled + cell] = entry_at(lists, block, cell)
        arcs[2, filled + cell] = attributes_at(lists, block, cell)
    return filled + length


@kernel
def _queue_listed(outbox: _Outbox, thread: int, listed: int, count: int) -> int:
    """Add to so many in the box the deltas of the listed arcs to targets. Returns the new count."""
    arcs, targets, kept = outbox.arcs[thread], outbox.hubs.members, 0
    box, width = outbox.queues.boxes[thread], outbox.queues.width
    entries, senders, attributes, places = arcs[0], arcs[1], arcs[2], arcs[3]
    for i in range(listed):
        prefetch_member(targets, entries[i] >> NUMBER_SHIFT)
    for i in range(listed):
        places[np.uint64(kept)] = i
        kept += is_member(targets, entries[i] >> NUMBER_SHIFT)
    if count + kept > RUN:
        _send_pushes(outbox, thread, count)
        count = 0
    for i in range(kept):
        place, at = np.uint64(places[i]), np.uint64((count + i) * width)
        entry, sender = entries[place], senders[place]
        box[at] = sender & ~FIELD_MASK | entry >> NUMBER_SHIFT << SLOT_SHIFT | PUSHED
        box[at + np.uint64(1)] = sender << NUMBER_SHIFT | entry & _BELOW_NUMBER ^ _OTHER_SIDE
        if width > 2:
            box[at + np.uint64(2)] = attributes[place]
    return count + kept


@kernel
def _queue_pushes(
    work: Work,
    walk: Walk,
    first: int,
    senders: Int64s,
    sources: Members,
    versions: Versions,
    pairs: Floats,
    outbox: _Outbox,
) -> int:
    """Take steps from the `first` on, until the queues are full. Returns how far it has got."""
    arcs, count, reached = outbox.arcs[work.thread], 0, 0
    if _is_full(outbox):
        return 0
    for some in claims(work):
        steps, listed = range(first + some.start, first + some.stop), 0
        blocks, places = find_blocks(walk, work.thread, steps, sources)
        pair = fetch_add(outbox.sent, _PAIRS_TAKEN, len(blocks)) if len(blocks) else 0
        for place in places:
            prefetch_row(versions.rows, senders[place])
        for i, place in enumerate(places):
            prefetch_row(*_old_row(versions, senders[place], place))
            sender = pair + i << UNDO_SHIFT | senders[place]
            listed = _list_arcs(walk.lists, blocks[i], sender, arcs, listed)
            if listed >= _ARCS_SIFTED_AT_ONCE or i == len(places) - 1:
                count, listed = _queue_listed(outbox, work.thread, listed, count), 0
        for i, place in enumerate(places, pair):
            old_rows, old = _old_row(versions, senders[place], place)
            copy_row(old_rows, old, pairs, 2 * i)
            copy_row(versions.rows, senders[place], pairs, 2 * i + 1)
        reached = some.stop
        if _is_full(outbox) or count >= outbox.limit:
            break
    _send_pushes(outbox, work.thread, count)
    return reached


@inline
def _mark_due(receivers: Receivers, deltas: Int64s, width: int, space: Int32s) -> int:
    """And drop the deltas of hubs that will be scanned. Returns how many are left."""
    marks, debts = receivers.marks, receivers.debts
    by_slot, kept, new = marks.by_slot, 0, 0
    for i in range(len(deltas) // width):
        at = i * width
        later = deltas[np.uint64(min(at + 2 * _AHEAD * width, len(deltas) - width))]
        prefetch(by_slot, later >> SLOT_SHIFT & FIELD_MASK)
        slot = np.uint64(deltas[np.uint64(at)] >> SLOT_SHIFT & FIELD_MASK)
        mark, space[np.uint64(new)] = by_slot[slot], slot
        by_slot[slot] = max(mark, marks.stamp + DUE)
        new += mark < marks.stamp
        if len(debts):
            prefetch(debts, later >> SLOT_SHIFT & FIELD_MASK)
            debts[slot] += receivers.delta_cost
        if mark != marks.stamp + SCANNED:
            for word in range(width if kept < at else 0):
                deltas[np.uint64(kept + word)] = deltas[np.uint64(at + word)]
            kept += width
    extend_list(marks.marked_list, space[:new])  # type: ignore[arg-type]
    return kept // width


@inline
def _rows_of(versions: Versions, pairs: Floats, word: int, entry: int) -> tuple[int, int]:
    """The addresses of a delta's old row and its new one. An arc has only the old."""
    place = word >> UNDO_SHIFT & FIELD_MASK
    if word & PUSHED == PUSHED:
        return address_of(pairs, 2 * place), address_of(pairs, 2 * place + 1)
    old = address_in(versions, entry >> NUMBER_SHIFT, place)
    return old, old


@inline
def _prefetch_delta(
    aggregation: Aggregation, receivers: Receivers, pairs: Floats, deltas: Int64s, at: int
) -> None:
    word, entry = deltas[np.uint64(at)], deltas[np.uint64(at + 1)]
    offset = aggregation.offset_of[tag_of(entry)] if aggregation.has_offsets else 0
    old, new = _rows_of(receivers.versions, pairs, word, entry)
    old, new = old + offset, new + offset
    prefetch_at(old)
    prefetch_at(new)
    for line in range(CACHE_LINE_BYTES, bytes_read(aggregation), CACHE_LINE_BYTES):
        prefetch_at(old + line)
        prefetch_at(new + line)
    prefetch_state(aggregation, receivers.state, word >> SLOT_SHIFT & FIELD_MASK)


@inline
def _unpack(
    receivers: Receivers, pairs: Floats, deltas: Int64s, at: int, width: int
) -> tuple[int, int, Arc, int, int, int]:
    """The last arguments of `apply_delta`."""
    versions, word, entry = receivers.versions, deltas[np.uint64(at)], deltas[np.uint64(at + 1)]
    slot, own = word >> SLOT_SHIFT & FIELD_MASK, 0
    old, new = _rows_of(versions, pairs, word, entry)
    if word & PUSHED != PUSHED:
        old, new = (0, old) if word & CAME else (old, 0)
    if receivers.aggregation.functions is not None:
        own = address_of(versions.rows, receivers.hubs.vertices[slot])
    arc = Arc(entry >> COPY_BITS, deltas[np.uint64(at + width - 1)])
    return slot, own, arc, old, new, entry & MAX_COPIES


@inline
def _apply_some(
    aggregation: Aggregation,
    width: int,
    receivers: Receivers,
    pairs: Floats,
    deltas: Int64s,
    space: Int32s,
) -> int:
    state, marks, lists = receivers.state, receivers.marks, receivers.lists
    count = _mark_due(receivers, deltas, width, space)
    for i in range(min(_AHEAD, count)):
        _prefetch_delta(aggregation, receivers, pairs, deltas, i * width)
    for first in range(0, count, _DELTAS_AT_ONCE):
        unfinished = lost = 0
        for i in range(first, min(first + _DELTAS_AT_ONCE, count)):
            later = min(i + _AHEAD, count - 1)
            _prefetch_delta(aggregation, receivers, pairs, deltas, later * width)
            space[np.uint64(unfinished)] = i * width
            delta = _unpack(receivers, pairs, deltas, i * width, width)
            unfinished += apply_delta(aggregation, lists, state, *delta)
        for at in space[:unfinished]:
            prefetch_rankings(aggregation, state, deltas[np.uint64(at)] >> SLOT_SHIFT & FIELD_MASK)
        for i in range(unfinished):
            delta = _unpack(receivers, pairs, deltas, np.int64(space[i]), width)  # type: ignore[arg-type]
            is_lost = finish_delta(aggregation, lists, state, *delta)
            if is_lost and marks.by_slot[delta[0]] != marks.stamp + LOST:
                marks.by_slot[delta[0]], space[lost] = marks.stamp + LOST, delta[0]
                lost += 1
        extend_list(marks.lost_list, space[:lost])
    return count


@kernel
def _apply_queued(work: Work, receivers: Receivers, pairs: Floats, queues: Queues) -> int:
    """Returns how many it applied."""
    aggregation, space, applied = receivers.aggregation, queues.addressees[work.thread], 0
    for owners in claims(work):
        run = 0
        while run < len(queues.starts):
            deltas, run = receive(queues, work.thread, owners.start, run)
            if is_one_line(aggregation) and queues.width == 2:
                applied += _apply_some(as_one_line(aggregation), 2, receivers, pairs, deltas, space)
            else:
                applied += _apply_some(aggregation, queues.width, receivers, pairs, deltas, space)
    return applied
