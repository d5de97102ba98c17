"""Finding deltas, and queueing them for the threads that own their hubs or cached vertices.

A queued delta is two words, and then the address of the arc's attributes, if any.

    | the sender's `Versions.slots`: 31 | the hub's slot: 31 | kind: 2 |   | the hub's entry: 64 |

A pushed delta has a *pair* in place of `Versions.slots`: a copy of the sender's old and new rows,
side by side in a small array. Among all rows, the new one would cost each delta a page walk.
Where a layer only sums, the pair just names the sender, and `differences` does the rest.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.scan import copy_narrow_cells
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.cells import Adjacency, attributes_at, entry_at, length_of, stride_of
from graphtide.graph.adjacency.entries import COPY_BITS, NUMBER_SHIFT
from graphtide.graph.adjacency.walks import (
    LISTS_AT_ONCE,
    Walk,
    find_blocks,
)
from graphtide.graph.buckets import IdTable, look_up_present
from graphtide.graph.number_sets import Members, exclude, is_member, prefetch_member
from graphtide.graph.rows import Versions
from graphtide.graph.views import HubSet
from graphtide.kernels.atomics import fetch_add
from graphtide.kernels.compiling import inline, kernel
from graphtide.kernels.lanes import (
    LANES,
    address_of,
    copy_row,
    prefetch,
    prefetch_row,
    splat,
    store,
)
from graphtide.kernels.queues import RUN, Queues, send
from graphtide.kernels.threads import Work, claims
from graphtide.protocol.arrays import Floats, Int32s, Int64s

WENT, CAME, PUSHED = 1, 2, 3  # a delta's kinds: it has an old message, a new one, or both
SLOT_SHIFT, UNDO_SHIFT = 2, 33
FIELD_MASK = (1 << 31) - 1
RUN_SHIFT = 40  # one counter has the runs above this bit, and their items below it
PAIRS_TAKEN = 8  # where the counter of pairs is, in a cache line of its own
ARCS_SIFTED_AT_ONCE = 512
LOOKED_UP_AT_ONCE = 1 << 10
OTHER_SIDE = 1 << COPY_BITS  # turns an entry's tag into that of the reverse arc

_AHEAD = 32
_BELOW_NUMBER = (1 << NUMBER_SHIFT) - 1


class Outbox(NamedTuple):
    queues: Queues  # the owners of hubs, and then as many of cached vertices if there are any
    targets: Members  # of both kinds
    hubs: HubSet
    table: IdTable
    sought: Int64s  # [threads, 3, `LOOKED_UP_AT_ONCE`]: working space
    arcs: Int64s  # [threads, 5, cells]: likewise
    owners: int  # of each kind
    shifts: tuple[int, int]  # for each kind, 2^this slots in a row have one owner
    sent: Int64s  # counters: see `RUN_SHIFT` and `PAIRS_TAKEN`
    limit: int  # of items, beyond which no thread claims more work
    most_pairs: int  # likewise


@inline
def _give_slot(outbox: Outbox, thread: int, i: int, slot: int, kind: int) -> None:
    queues, at = outbox.queues, np.uint64(i * outbox.queues.width)
    box, mixed = queues.boxes[thread], (slot >> outbox.shifts[kind]) * 40503 & 0xFFFF
    box[at] = box[at] & ~(FIELD_MASK << SLOT_SHIFT) | slot << SLOT_SHIFT
    queues.addressees[thread][np.uint64(i)] = (kind << 16 | mixed) * outbox.owners >> 16


@kernel
def _address(outbox: Outbox, thread: int, count: int) -> None:
    """The deltas in the thread's box have their targets' numbers. Give them slots, and owners."""
    box, width, slots = outbox.queues.boxes[thread], outbox.queues.width, outbox.hubs.slots
    space = outbox.sought[thread]
    places, numbers, found = space[0], space[1], space[2]
    for first in range(0, count, LOOKED_UP_AT_ONCE):
        some, hubs = min(LOOKED_UP_AT_ONCE, count - first), 0
        for i in range(some):
            found[i] = box[np.uint64((first + i) * width)] >> SLOT_SHIFT & FIELD_MASK
            prefetch_member(outbox.hubs.members, found[i])
        for i in range(some):  # hubs go to the front, and the others to the back
            front, back = np.uint64(hubs), np.uint64(some - 1 - i + hubs)
            places[front], numbers[front] = places[back], numbers[back] = first + i, found[i]
            hubs += is_member(outbox.hubs.members, found[i])
        for number in numbers[:hubs]:
            prefetch(slots, number)
        look_up_present(outbox.table, numbers[hubs:some], found[hubs:some])
        for i in range(hubs):
            _give_slot(outbox, thread, places[i], slots[np.uint64(numbers[i])], 0)
        for i in range(hubs, some):
            _give_slot(outbox, thread, places[np.uint64(i)], found[np.uint64(i)], 1)


@kernel
def queue_arcs(
    work: Work, arcs: Arcs, are_by_slot: bool, first: int, undo_slots: Int32s, outbox: Outbox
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
                prefetch_member(outbox.targets, arcs.vertices[later])
            entry = arcs.keys[i] << COPY_BITS | abs(copies)
            kind = CAME if copies > 0 else WENT
            box[at + width - 1] = address_of(arcs.attributes, i)
            box[at], box[at + 1] = hub << SLOT_SHIFT | kind, entry
            count += is_member(outbox.targets, hub) & (copies != 0)
        for i in range(count):
            prefetch(undo_slots, box[min(i + _AHEAD, count - 1) * width + 1] >> NUMBER_SHIFT)
            box[i * width] |= np.int64(undo_slots[box[i * width + 1] >> NUMBER_SHIFT]) << UNDO_SHIFT
        _address(outbox, work.thread, count)
        places = range(some.start, some.start + count)
        send(outbox.queues, work.thread, some.start // work.grain, places)
        queued += count
    return queued


@kernel
def _send_pushes(outbox: Outbox, thread: int, count: int) -> None:
    if count:
        run, first = divmod(fetch_add(outbox.sent, 0, 1 << RUN_SHIFT | count), 1 << RUN_SHIFT)
        _address(outbox, thread, count)
        send(outbox.queues, thread, run, range(first, first + count))


@inline
def _is_full(outbox: Outbox) -> bool:
    items, pairs = outbox.sent[0] & (1 << RUN_SHIFT) - 1, outbox.sent[PAIRS_TAKEN]
    return items >= outbox.limit or pairs >= outbox.most_pairs  # type: ignore[no-any-return]


@inline
def _old_row(versions: Versions, sender: int, place: int) -> tuple[Floats, int]:
    """Where it is. As a rule the senders are the undo log's own list, which saves a look-up."""
    if place < len(versions.changed) and versions.changed[place] == sender:
        return versions.undo, place
    slot = versions.slots[sender]
    return (versions.undo, slot - 1) if slot else (versions.rows, sender)


@inline
def list_arcs(lists: Adjacency, block: int, sender: int, arcs: Int64s, filled: int) -> int:
    """Append its entries to `arcs[0]`, with the sender and attributes. Returns the new count."""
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
def _queue_listed(outbox: Outbox, thread: int, listed: int, count: int, are_used: Int64s) -> int:
    """Add to so many in the box the deltas of the listed arcs to targets. Returns the new count.

    It sets `are_used` for their pairs, modulo `LISTS_AT_ONCE`.
    """
    arcs, targets, kept = outbox.arcs[thread], outbox.targets, 0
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
        box[at + np.uint64(1)] = sender << NUMBER_SHIFT | entry & _BELOW_NUMBER ^ OTHER_SIDE
        are_used[np.uint64(sender >> UNDO_SHIFT & LISTS_AT_ONCE - 1)] = True
        if width > 2:
            box[at + np.uint64(2)] = attributes[place]
    return count + kept


@kernel
def queue_pushes(
    work: Work,
    walk: Walk,
    first: int,
    senders: Int64s,
    sources: Members,
    versions: Versions,
    pairs: Floats,
    named: Int64s,
    outbox: Outbox,
) -> int:
    """Take steps from the `first` on, until the queues are full. Returns how far it has got.

    It fills `pairs` if there are any, or else `named` with each one's sender, or 0 if it is unused.
    """
    arcs, count, reached = outbox.arcs[work.thread], 0, 0
    are_used = arcs[4, :LISTS_AT_ONCE]
    if _is_full(outbox):
        return 0
    for some in claims(work):
        steps, listed = range(first + some.start, first + some.stop), 0
        blocks, places = find_blocks(walk, work.thread, steps, sources)
        pair = fetch_add(outbox.sent, PAIRS_TAKEN, len(blocks)) if len(blocks) else 0
        are_used[:] = False
        for place in places[: len(pairs)]:
            prefetch_row(versions.rows, senders[place])
        for i, place in enumerate(places):
            if len(pairs):
                prefetch_row(*_old_row(versions, senders[place], place))
            sender = pair + i << UNDO_SHIFT | senders[place]
            listed = list_arcs(walk.lists, blocks[i], sender, arcs, listed)
            if listed >= ARCS_SIFTED_AT_ONCE or i == len(places) - 1:
                count, listed = _queue_listed(outbox, work.thread, listed, count, are_used), 0
        for i, place in enumerate(places, pair):
            is_used = are_used[i & LISTS_AT_ONCE - 1]
            if len(pairs) == 0:
                named[i] = senders[place] * is_used
            elif is_used:
                old_rows, old = _old_row(versions, senders[place], place)
                copy_row(old_rows, old, pairs, 2 * i)
                copy_row(versions.rows, senders[place], pairs, 2 * i + 1)
            if not is_used and len(walk.also.bits):
                exclude(walk.also, senders[place])
        reached = some.stop
        if _is_full(outbox) or count * len(outbox.arcs) >= outbox.limit:  # each has its part
            break
    _send_pushes(outbox, work.thread, count)
    return reached
