"""Following changes along their arcs to hubs, as deltas.

In a window, a hub's aggregates go from the old arcs and old rows to the new ones in two steps. Arcs
that came or went are applied with the old rows. Then each changed row is *pushed*, as new minus
old, along the arcs that exist now. A delta costs the same whatever the hub's degree.

Any thread finds deltas, and queues them for the thread that owns the hub's slot. When the queues
are full, the owners apply what they have, and the search goes on. So a window of any size needs
the same memory.
"""

from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.operators.delta_queues import (
    ARCS_SIFTED_AT_ONCE,
    LOOKED_UP_AT_ONCE,
    PAIRS_TAKEN,
    RUN_SHIFT,
    Outbox,
    queue_arcs,
    queue_pushes,
)
from graphtide.dataflow.operators.differences import (
    DifferenceRows,
    Differences,
    apply_sorted,
    only_sums,
    words_of,
)
from graphtide.dataflow.operators.receivers import Receivers, apply_queued
from graphtide.graph.adjacency.arcs import Arcs
from graphtide.graph.adjacency.cells import MOST_CELLS_IN_A_BLOCK, Adjacency
from graphtide.graph.adjacency.walks import (
    EVERY_LIST,
    LISTS_AT_ONCE,
    Walk,
    most_cells_at_once,
    walk_blocks,
    walk_short_lists,
)
from graphtide.graph.buckets import IdTable
from graphtide.graph.columns import Column, Reservation
from graphtide.graph.number_sets import Members
from graphtide.graph.partition import Partition
from graphtide.kernels.lanes import (
    LANES,
)
from graphtide.kernels.queues import RUN, Queues, empty_queues
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Floats, Int64s

QUEUED_DELTAS = 1 << 18  # for each core, before they are applied


_ARCS_AT_ONCE = 1 << 11
_PAIRS_BYTES = 2 << 20  # for each core
_MOST_WIDENED = 8
_CELLS_FOR_A_PASS, _MOST_LENGTHENED = 1 << 27, 3  # the cells are for each core
_DELTAS_FOR_A_THREAD = 1 << 10
_STEPS_FOR_AN_OWNER = 128
_OWNERS_FOR_A_CORE = 8  # so that a giant's owner does not hold up the rest
_LEAST_OWNERS, _MOST_OWNERS = 64, 256  # of a large window: an owner's hubs should fit the cache
_LEAST_SHIFT = 4  # so that no two threads write to one cache line
_RUNS_FOR_AN_OWNER = 16  # of slots. More would spread it over more pages, and fewer be less even


class Targets(NamedTuple):
    """Whom one update's deltas are for. One search finds those for hubs and cached vertices."""

    hubs: Receivers
    cached: Receivers | None
    members: Members  # of both
    table: IdTable  # the cached vertices' slots
    links: list[Adjacency]
    sources: Members = EVERY_LIST  # of the cached vertices, if there are any


class Deltas:
    """The queues of one update at a time."""

    def __init__(self, graph: Partition, counters: Counters) -> None:
        self._graph, self._counters, cores = graph, counters, graph.pool.cores
        self._limit, self._width = QUEUED_DELTAS * cores, 2 + bool(graph.widths.payload)
        self._overrun = cores * (RUN + most_cells_at_once(graph.adjacency))
        self._sought = np.empty((cores, 3, LOOKED_UP_AT_ONCE), np.int64)
        cells = ARCS_SIFTED_AT_ONCE + MOST_CELLS_IN_A_BLOCK + LANES
        self._arcs = np.empty((cores, 5, cells), np.int64)
        self._pairs = Column(np.uint8, reserved=Reservation(0, is_dense=cores > 1))
        self._named, self._differences = Column(np.int64), Differences(graph.pool)

    def size_bytes(self, deltas: int, row_bytes: int, aggregation: Aggregation) -> int:
        """What the queues take in a window with so many, for one layer."""
        cores, (pairs_bytes, limit) = self._graph.pool.cores, self._pass_for(aggregation)
        boxed, queued = min(deltas, RUN) * cores, limit + self._overrun
        of_pairs = min(pairs_bytes, 2 * deltas * row_bytes)
        if only_sums(aggregation):  # a sender has one, or a hub one for each block of its links
            senders = min(deltas, len(self._graph.ids) + deltas // LANES)
            low_bytes = min(pairs_bytes, 4 * words_of(aggregation) * senders)
            of_pairs = self._differences.size_bytes(deltas, low_bytes)
        return 8 * self._width * (min(deltas, queued) + 2 * boxed) + of_pairs

    def apply_arcs(self, targets: Targets, arcs: Arcs, *, are_by_slot: bool) -> None:
        """Those that came or went, by vertex or by the hub's slot. Each gets its own in order."""
        pool, undo_slots = self._graph.pool, targets.hubs.versions.slots
        grain = pool.grain(_ARCS_AT_ONCE)
        size = min(self._limit, grain * len(self._queues.starts))
        for first in range(0, len(arcs.copies), size):
            count = min(size, len(arcs.copies) - first)
            outbox = self._outbox(targets, count // 8)
            arguments = (arcs, are_by_slot, first, undo_slots, outbox)
            queued = sum(pool.share(count, grain, queue_arcs, *arguments))
            self._deliver(targets, outbox, -(-count // grain), queued, None)

    def push(self, targets: Targets, changed: Int64s) -> None:
        """These vertices' rows, which are in place."""
        pool, view = self._graph.pool, self._graph.neighbours
        if view.counted:
            walk = walk_short_lists(pool, view.links, changed, len(changed))
        else:
            walk = walk_short_lists(pool, view.lists, changed, len(targets.hubs.hubs.vertices))
        self._push_along(targets, walk._replace(also=targets.sources), changed, view.sources)
        for links in targets.links if len(hubs := walk.hashed) else ():
            places = hubs if view.counted else view.slots[hubs].astype(np.int64)
            self._push_along(targets, walk_blocks(pool, links, places), hubs, view.sources)

    @cached_property
    def _queues(self) -> Queues:
        cores = self._graph.pool.cores
        owners = 2 * max(_LEAST_OWNERS, cores, min(_OWNERS_FOR_A_CORE * cores, _MOST_OWNERS))
        room = self._limit * max(_MOST_WIDENED // 2, _MOST_LENGTHENED) + self._overrun
        return empty_queues(room, room // _ARCS_AT_ONCE, owners, self._width, cores)

    def _pass_for(self, aggregation: Aggregation) -> tuple[int, int]:
        """The most bytes of pairs in one, and the most deltas.

        A pass of differences fetches each receiver's sums once, so where they are wide it is long.
        Any pass ends with waiting for the last thread, so a large graph has longer ones too.
        """
        cores = self._graph.pool.cores
        times = min(1 + self._graph.cell_count // (cores * _CELLS_FOR_A_PASS), _MOST_LENGTHENED)
        width = min(words_of(aggregation) // LANES, _MOST_WIDENED) if only_sums(aggregation) else 1
        return _PAIRS_BYTES * cores * max(times, width), self._limit * max(times, width // 2)

    def _outbox(self, targets: Targets, steps: int) -> Outbox:
        owners = 1 + steps // self._graph.pool.grain(_STEPS_FOR_AN_OWNER)
        owners = min(owners, self._queues.owners // 2)

        def shift_for(receivers: Receivers) -> int:
            run = len(receivers.hubs.vertices) // (_RUNS_FOR_AN_OWNER * owners)
            return max(_LEAST_SHIFT, run.bit_length() - 1)

        return Outbox(
            self._queues._replace(owners=owners << bool(targets.cached)),
            targets.members,
            targets.hubs.hubs,
            targets.table,
            self._sought,
            self._arcs,
            owners,
            (shift_for(targets.hubs), shift_for(targets.cached or targets.hubs)),
            np.zeros(PAIRS_TAKEN + 1, np.int64),
            self._pass_for(targets.hubs.aggregation)[1],
            self._most_pairs(targets.hubs),
        )

    def _most_pairs(self, receivers: Receivers) -> int:
        aggregation, size_bytes = receivers.aggregation, self._pass_for(receivers.aggregation)[0]
        if only_sums(aggregation):
            return 1 + size_bytes // (4 * words_of(aggregation))
        return 1 + size_bytes // (2 * receivers.versions.rows.strides[0])

    def _room_for_pairs(self, receivers: Receivers) -> tuple[Floats, Int64s]:
        """For their rows, or else for their senders."""
        rows = receivers.versions.rows
        count = self._most_pairs(receivers) + self._graph.pool.cores * LISTS_AT_ONCE
        if only_sums(receivers.aggregation):
            return rows[:0], self._named.with_room(count)
        pairs = self._pairs.with_room(2 * count * rows.strides[0]).view(rows.dtype)
        return pairs.reshape(2 * count, -1), self._named.array

    def _push_along(self, targets: Targets, walk: Walk, senders: Int64s, sources: Members) -> None:
        first, hubs, share = 0, targets.hubs, self._graph.pool.share
        while first < walk.steps:
            outbox, (pairs, named) = self._outbox(targets, walk.steps), self._room_for_pairs(hubs)
            arguments = walk, first, senders, sources, hubs.versions, pairs, named, outbox
            first += max(share(walk.steps - first, walk.grain, queue_pushes, *arguments))
            rows = None
            if only_sums(hubs.aggregation):
                rows = self._differences.of(hubs, named[: outbox.sent[PAIRS_TAKEN]])
            self._deliver(targets, outbox, *divmod(int(outbox.sent[0]), 1 << RUN_SHIFT), rows)

    def _deliver(
        self, targets: Targets, outbox: Outbox, runs: int, count: int, rows: DifferenceRows | None
    ) -> None:
        queues = outbox.queues._replace(starts=outbox.queues.starts[:runs])
        if count and rows:
            self._apply_differences(rows, targets, queues._replace(owners=outbox.owners))
        elif count:
            self._apply(targets, queues, count)

    def _apply(self, targets: Targets, queues: Queues, count: int) -> None:
        hubs, cached = targets.hubs, targets.cached or targets.hubs
        of_hubs, pairs = queues.owners >> bool(targets.cached), self._room_for_pairs(hubs)[0]
        self._share(apply_queued, queues, count, hubs, cached, of_hubs, pairs)

    def _apply_differences(self, rows: DifferenceRows, targets: Targets, queues: Queues) -> None:
        for kind, receivers in enumerate(filter(None, (targets.hubs, targets.cached))):
            starts = queues.starts[:, kind * queues.owners : (kind + 1) * queues.owners + 1].copy()
            if count := int((starts[:, -1] - starts[:, 0]).sum()) // queues.width:
                given = receivers, rows, *self._differences.room_for_sorting(receivers)
                self._share(apply_sorted, queues._replace(starts=starts), count, *given)

    def _share(
        self, kernel: Callable[..., int], queues: Queues, count: int, *given: object
    ) -> None:
        each = max(1, queues.owners * _DELTAS_FOR_A_THREAD // count)
        applied = self._graph.pool.share(queues.owners, 1, kernel, *given, queues, per_thread=each)
        self._counters.deltas += sum(applied)
