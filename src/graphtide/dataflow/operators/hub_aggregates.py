"""One layer's aggregators for its hubs: applying a delta to one, and repairing or scanning some.

A delta has two halves. `apply_delta` changes the sums and reads the gates: three cache lines at
width 16. For the few deltas that pass a gate, `finish_delta` must follow, some time later, so that
what it needs has been fetched by then. Each half takes a slot's deltas in order, on one thread.
"""

import numpy as np

from graphtide.dataflow.counters import Counters
from graphtide.dataflow.operators import aggregators, segments
from graphtide.dataflow.operators.aggregators import (
    DEGREE,
    Totals,
    TotalsTable,
    extrema,
    runners_up,
)
from graphtide.dataflow.operators.aggregators.messages import ArcMessage
from graphtide.dataflow.operators.aggregators.runners_up import Rankings, others_width
from graphtide.dataflow.operators.hub_state import (
    HubState,
    bound_of,
    has_bounds,
    piece_order,
    region_order,
)
from graphtide.dataflow.operators.scan import LayerInputs
from graphtide.graph.adjacency.cells import Adjacency, count_segments, segment_of
from graphtide.graph.adjacency.entries import Arc
from graphtide.graph.cached import CachedVertices
from graphtide.graph.columns import Column, copy_rows
from graphtide.graph.partition import Partition
from graphtide.graph.records import TAG_MASK
from graphtide.kernels.compiling import inline, uncompiled
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import PerThread
from graphtide.model.aggregation import Aggregation
from graphtide.protocol.arrays import Bools, Int64s

_PIECES_AT_ONCE, _SHORT_LISTS_AT_ONCE = 4, 16
_SCANNED_AT_ONCE = 1 << 15  # hubs, for each core
_FINER = 4  # each further attempt at a repair has so many times the pieces


class HubAggregates:
    """Those of the graph's hubs, or of the `cached` vertices.

    A slot's state means nothing until it has been scanned, nor once its list is rehashed.
    See `runners_up` for what `is_lean`.
    """

    def __init__(
        self,
        aggregation: Aggregation,
        graph: Partition,
        scratch: PerThread,
        counters: Counters,
        cached: CachedVertices | None = None,
        *,
        is_lean: bool = False,
    ) -> None:
        self._graph, self._scratch, self._counters, self._cached = graph, scratch, counters, cached
        self._hubs, self._pieces = TotalsTable(aggregation), TotalsTable(aggregation)
        row_type, width = aggregation.row_type, extrema.state_width(aggregation)
        self._bounds, self._pieces_maxima = (Column(row_type, width) for _ in range(2))
        self._floors, self._pieces_floors = (Column(row_type, width) for _ in range(2))
        # No short list is large, so its gates are always its floors.
        self._gates = Column(row_type, width) if cached is None else self._floors
        self._others = Column(row_type, others_width(width, is_lean=is_lean))
        self._pieces_others = Column(row_type, others_width(width, is_lean=False))
        self._is_large = Column(np.bool_)
        self._by_slot: list[TotalsTable | Column] = [
            self._hubs,
            self._others,
            self._floors,
            *([self._gates, self._is_large] if cached is None else []),
        ]

    @property
    def totals(self) -> Totals:
        """By slot."""
        return self._hubs.totals

    @property
    def state(self) -> HubState:
        """It holds from `extend_to` until the graph next changes."""
        rankings = Rankings(self.totals.maxima, self._others.array, self._floors.array)
        of_maxima = (rankings, self._gates.array, self._bounds.array, self._is_large.array)
        return HubState(self.totals, *of_maxima, self.vertices)

    @property
    def vertices(self) -> Int64s:
        """By slot."""
        return (self._graph.hub_slots if self._cached is None else self._cached).vertices

    @property
    def hub_bytes(self) -> int:
        """What is kept for each hub."""
        columns = (
            *self.totals,
            *(each.array for each in {self._others, self._floors, self._gates}),
        )
        return sum(column.shape[1] * column.itemsize for column in columns)

    @property
    def segment_bytes(self) -> float:
        """What is kept for each segment of a hub's list, in bounds and for pieces."""
        lists, bounds = self._graph.inbound, self._bounds.array
        of_bounds = bounds.shape[1] * bounds.itemsize / 2 ** uncompiled(region_order)(lists)
        return float(of_bounds + self.hub_bytes / 2 ** uncompiled(piece_order)(lists))

    def extend_to(self, slots: int) -> None:
        """Make room for so many slots, and for the lists as they are now."""
        for by_slot in self._by_slot:
            by_slot.extend_to(slots)
        lists = self._graph.inbound
        self._bounds.extend_to((len(lists.directories) // 2 >> uncompiled(region_order)(lists)) + 1)

    def shorten_to(self, slots: int) -> None:
        """Give back the memory of all further ones."""
        for by_slot in self._by_slot:
            by_slot.shorten_to(slots)

    def move(self, old: Int64s, new: Int64s) -> None:
        """The state of cached vertices, to other slots."""
        for column in (*self.totals, self._others.array, self._floors.array):
            copy_rows(self._graph.pool, column, old, column, new)

    def rescan(self, inputs: LayerInputs, slots: Int64s) -> Int64s:
        """Set these hubs' state from their lists, whatever it was. Returns the slots."""
        size = _SCANNED_AT_ONCE * self._graph.pool.cores
        for some in (slots[first : first + size] for first in range(0, len(slots), size)):
            self.extend_to(len(self.vertices))
            self._read(inputs, some, self._count_pieces(inputs.lists, some), is_repair=False)
        return slots

    def repair(self, inputs: LayerInputs, slots: Int64s) -> None:
        """Complete the state of these distinct hubs, of which `finish_delta` said it was lost.

        Each piece of a hub reads its few most promising regions. A hub is one piece at first, and
        more with each attempt that finds their bounds stale. So a repair costs in proportion to the
        stale bounds, and takes all threads when those are many.
        """
        pieces = 1
        if inputs.weights.aggregation.attends:
            self.rescan(inputs, slots)
            return
        while len(slots):
            slots = slots[self._read(inputs, slots, np.full(len(slots), pieces), is_repair=True)]
            pieces *= _FINER
            if len(slots):
                is_scanned = self._count_pieces(inputs.lists, slots) <= pieces
                self.rescan(inputs, slots[is_scanned])
                slots = slots[~is_scanned]

    def _count_pieces(self, lists: Adjacency, slots: Int64s) -> Int64s:
        if self._cached is not None:
            return np.ones_like(slots)
        counts = uncompiled(count_segments)(lists.heads[self.vertices[slots]])
        return np.maximum(1, counts >> uncompiled(piece_order)(lists))  # type: ignore[no-any-return]

    def _read(self, inputs: LayerInputs, slots: Int64s, counts: Int64s, is_repair: bool) -> Bools:
        """In so many pieces each. Says which hubs still have a lost maximum."""
        pool = self._graph.pool
        pieces, rows = segments.cut_into_pieces(slots, counts, pool.cores)
        of_rankings = self._pieces_maxima, self._pieces_others, self._pieces_floors
        for by_piece in (self._pieces, *of_rankings):
            by_piece.extend_to(rows)
        rankings = Rankings._make(column.array for column in of_rankings)
        found = segments.Findings(self._pieces.totals, rankings)
        arguments = (inputs, self.state, pieces, found, self._scratch, is_repair)
        grain = _PIECES_AT_ONCE if self._cached is None else _SHORT_LISTS_AT_ONCE
        read = pool.share(len(pieces.hubs), grain, segments.read_pieces, *arguments)
        for segments_read, cells in read:
            if is_repair:
                self._counters.segments_repaired += segments_read
                self._counters.cells_searched += cells
            else:
                self._counters.arcs_scanned += cells
        return pieces.are_lost


@inline
def prefetch_state(aggregation: Aggregation, state: HubState, slot: int) -> None:
    """Start fetching what `apply_delta` needs for a changed row."""
    aggregators.prefetch_sums(aggregation, state.totals, slot)
    extrema.prefetch_state(aggregation, state.gates, slot)


@inline
def _message(aggregation: Aggregation, row: int, arc: Arc) -> ArcMessage:
    tag = arc.key & TAG_MASK
    offset = aggregation.offset_of[np.uint64(tag)] if aggregation.has_offsets and row else 0
    return ArcMessage(row + offset, arc.attributes, tag)


@inline
def apply_delta(
    aggregation: Aggregation,
    lists: Adjacency,
    state: HubState,
    slot: int,
    own: int,
    arc: Arc,
    old: int,
    new: int,
    copies: int,
) -> bool:
    """Copies of an arc into a hub go from one row to another. Says whether it must be finished.

    Rows are addresses: `old` is 0 if the copies came, and `new` if they went. `own` is the hub's,
    which only attention needs.
    """
    if old == 0 or new == 0:
        state.totals.counts[slot, DEGREE] += copies if new else -copies
    relation = aggregation.relation_of[np.uint64(arc.key & TAG_MASK)]
    if relation < 0:
        return False
    before, after = _message(aggregation, old, arc), _message(aggregation, new, arc)
    relation = relation if aggregation.relations > 1 else 0  # a constant, if the shape is one
    passes = runners_up.passes_a_gate(aggregation, state.gates, slot, relation, before, after)
    is_lost = aggregators.change(
        aggregation, state.totals, slot, relation, own, before, after, copies
    )
    return is_lost | passes


@inline
def prefetch_rankings(state: HubState, slot: int) -> None:
    """Start fetching what `finish_delta` needs besides."""
    prefetch(state.is_large, min(slot, len(state.is_large)))
    runners_up.prefetch_ranking(state.rankings, slot)


@inline
def finish_delta(
    aggregation: Aggregation,
    lists: Adjacency,
    state: HubState,
    slot: int,
    own: int,
    arc: Arc,
    old: int,
    new: int,
    copies: int,
) -> bool:
    """The second half of a delta. Says whether the hub must be repaired."""
    if aggregation.extremes == 0:  # so it is attention that has lost its top
        return True
    relation = aggregation.relation_of[np.uint64(arc.key & TAG_MASK)] + 0
    before, after = _message(aggregation, old, arc), _message(aggregation, new, arc)
    is_lost = runners_up.change(aggregation, state.rankings, slot, relation, before, after, copies)
    if len(state.is_large) == 0 or not state.is_large[slot]:
        runners_up.raise_gates(aggregation, state.rankings, state.gates, slot, relation)
    elif new and has_bounds(lists, lists.heads[state.vertices[slot]]):
        head = lists.heads[state.vertices[slot]]
        bound = bound_of(lists, head, segment_of(lists, head, arc))
        extrema.add(aggregation, state.bounds, bound, relation, after)
    return is_lost
