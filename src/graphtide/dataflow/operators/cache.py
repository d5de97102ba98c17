"""Choosing the vertices with short lists for which a layer keeps aggregates.

Such a vertex can always be folded from its list, with the same bits. So each worker decides alone,
by what it sees. A vertex is *used* when its output is needed: in the last layer by a read, and in
any other by a change. All costs here are counted in rows gathered.

- Folds nominate vertices. A nominee is admitted unless so many of its neighbours keep changing
  that even a use in every window would not repay their deltas.
- Each delta adds to the vertex's *debt*, and a use clears that. It is evicted once it owes more
  than `_PATIENCE` folds.
- A full cache charges rent for those that it turns away, to the slots under a clock's hand. A
  nominee displaces one of those if a single fold costs more than that one's remaining credit.
- When the worker is short of memory, those with the least credit go. The others move to the lowest
  slots, so that the system can have the memory of the rest.

A worker that has just started has seen nothing, and begins with the longest lists.
See journal/state-by-use.md.
"""

from typing import NamedTuple

import numpy as np

from graphtide.dataflow.operators.aggregators import DEGREE
from graphtide.dataflow.operators.cache_candidates import NOBODY, Nominees
from graphtide.dataflow.operators.differences import relative_price
from graphtide.dataflow.operators.hub_aggregates import HubAggregates
from graphtide.dataflow.operators.hub_outputs import HubOutputs, HubRows
from graphtide.dataflow.operators.scan import LayerInputs
from graphtide.graph.adjacency.cells import Adjacency, entry_at, length_of, prefetch_block
from graphtide.graph.adjacency.entries import NUMBER_SHIFT
from graphtide.graph.buckets import IdTable
from graphtide.graph.cached import CachedVertices
from graphtide.graph.columns import Column, distinct, places_in
from graphtide.graph.index import FREE
from graphtide.graph.number_sets import Members, is_member, prefetch_member
from graphtide.graph.partition import Partition
from graphtide.graph.statistics import count_long_lists
from graphtide.graph.views import HUB, OWNED
from graphtide.kernels.compiling import kernel
from graphtide.kernels.lanes import prefetch
from graphtide.kernels.threads import Work, claims
from graphtide.model.weights import Weights
from graphtide.protocol.arrays import Bools, Bytes, Int32s, Int64s

_PATIENCE = 2
_ARCS_ADMITTED = 1 << 20  # for each core, in one window
_NOMINEES = 1 << 14  # for each core
_MOST_DISPLACING = 1 << 8  # for each core, in one window
_SLOTS_FOR_A_NOMINEE = 8  # that the hand passes
_LEAST_SLOTS = 16
_SHED_SHARE, _SHED_ANYWAY = 1 / 16, 1 << 12  # of the members, or so many for each core, in one step
# Admitting takes a dozen calls. So nominees wait until they are this share of the members, or for
# so many windows.
_BATCH, _MOST_WAITED = 1 / 24, 8
_UNREAD_DEBT = 1.5  # folds, of a vertex with which the last layer begins
_SLOT_BYTES = 24  # besides aggregates and outputs: in the index, the debts and the marks
_LAST_LAYERS_PART = 0.52  # of the memory, if there are other layers
# In a hidden layer every use brings a delta, so it saves less than a read does.
_HIDDEN_LEAST, _HIDDEN_PRICE, _LAST_PRICE = 4, 64, 4  # times `least_length`
# With wide rows, memory is not what limits the last layer's cache. A vertex that is admitted after
# one chance read costs three folds before it has left again, so it must have been read more often.
_WIDE_LINES, _WIDE_PRICE = 4, 32
_NEIGHBOURS_SAMPLED, _NEIGHBOURS_AT_ONCE = 32, 8
_LISTS_SAMPLED = 1 << 16
_NOMINEES_AT_ONCE, _NOMINEES_SAMPLED = 64, 1 << 10
_APPRAISED_FIRST = 4  # for each that could be admitted
_SLOTS_AT_ONCE, _SLOTS_FOR_NUMPY = 1 << 13, 1 << 18
_AHEAD = 32
_NONE = np.zeros(0, np.int64)


class CacheTuning(NamedTuple):
    """Tests set these so that a tiny graph has cached vertices too."""

    share: float = 0.08  # of the memory of the lists and rows, for all layers together
    least_length: int = 16  # what computing an output costs, so a shorter list cannot gain
    delta_cost: int = 4
    long_length: int = 256  # there is always room for as many as have longer lists
    begins_full: bool = True
    write_cost: int = 0  # of each window that changes a vertex, besides its deltas
    price: int = _HIDDEN_PRICE  # what folds cost before they nominate, in `least_length`

    def for_layer(self, weights: Weights, layers: int, is_last: bool) -> "CacheTuning":
        """With the share of one of so many, and its prices."""
        part = _LAST_LAYERS_PART if is_last else (1 - _LAST_LAYERS_PART) / (layers - 1)
        share = self.share * (part if layers > 1 else 1)
        delta_cost = max(1, round(self.delta_cost * relative_price(weights.aggregation)))
        tuning = self._replace(share=share, delta_cost=delta_cost * (self.delta_cost > 0))
        if is_last and weights.aggregation.cache_lines >= _WIDE_LINES:
            return tuning._replace(write_cost=self.least_length // 2, price=_WIDE_PRICE)
        return tuning._replace(price=_LAST_PRICE) if is_last else tuning


class CachedRows(NamedTuple):
    """The last layer's cache as reads see it. The table goes on changing."""

    table: IdTable  # from numbers to slots
    outputs: HubRows
    debts: Int32s
    nominees: Nominees

    def unnoticed(self) -> "CachedRows":
        """For reads that are no evidence of use."""
        return self._replace(debts=self.debts[:0], nominees=NOBODY)

    def emptied(self) -> "CachedRows":
        """And as if no vertex were cached."""
        return self.unnoticed()._replace(outputs=self.outputs.emptied())


class Cache:
    """One layer's. The last layer has `outputs`."""

    def __init__(
        self,
        graph: Partition,
        members: CachedVertices,
        aggregates: HubAggregates,
        outputs: HubOutputs | None,
        tuning: CacheTuning,
    ) -> None:
        self.members, self.aggregates, self.outputs = members, aggregates, outputs
        self.tuning, self._graph, self._debts = tuning, graph, Column(np.int32)
        least = 1 if outputs else _HIDDEN_LEAST
        listed, unit = np.zeros(1 + _NOMINEES * graph.pool.cores, np.int64), tuning.least_length
        nominees = Nominees(listed, max(1, least * unit), tuning.price * unit)
        self.nominees = nominees if tuning.share else NOBODY
        self._leaving = [_NONE]  # slots, which are evicted once the window is published
        self._hand = self._waited = 0
        self.fraction = 1.0  # of its `full_size`, that the worker has memory for
        self.is_too_large = False  # since that fell, and until it has shrunk

    @property
    def debts(self) -> Int32s:
        """By slot. Reads clear them with no lock, so they are not exact."""
        return self._debts.array

    @property
    def slot_bytes(self) -> int:
        of_outputs = self.outputs.slot_bytes if self.outputs else 0
        carries = self.aggregates.totals.carries  # which ordinary sums never write
        return int(self.aggregates.hub_bytes - 8 * carries.shape[1] + of_outputs + _SLOT_BYTES)

    @property
    def full_size(self) -> int:
        """In vertices, for the graph's present size. Any thread may ask."""
        graph, tuning = self._graph, self.tuning
        slots = max(_LEAST_SLOTS, int(tuning.share * graph.owned_bytes) // self.slot_bytes)
        slots = max(slots, count_long_lists(graph, tuning.long_length))
        eligible = min(graph.owned_count, graph.arc_count // self.nominees.least_length)
        return min(slots, eligible)

    @property
    def allowed_size(self) -> int:
        """Likewise, in the memory that it may have."""
        return int(self.fraction * self.full_size)

    @property
    def held_size(self) -> int:
        """The slots that take memory, whether or not they are in use. Any thread may ask."""
        return len(self.members.vertices) - 1

    @property
    def room(self) -> int:
        """How many more vertices it may hold."""
        return max(0, self.allowed_size - len(self.members))

    def allow(self, fraction: float) -> None:
        """So much of its `full_size`, from now on."""
        has_fallen, self.fraction = fraction < self.fraction, fraction
        if has_fallen or self.is_too_large:
            self.is_too_large = self.held_size > self.allowed_size

    def shrink(self) -> Int64s:
        """Between windows, by one step. Returns the slots to which vertices have moved."""
        members = self.members
        most = max(int(_SHED_SHARE * len(members)), _SHED_ANYWAY * self._graph.pool.cores)
        if (count := min(len(members) - self.allowed_size, most)) > 0:
            members.remove(self._poorest(count))
        old, new = members.compact()
        self.debts[new] = self.debts[old]
        self.aggregates.move(old, new)
        return new

    def give_back(self) -> None:
        """After `shrink`, once readers have been shown the result."""
        self.settle()
        self.members.index.shorten()
        self._debts.shorten_to(slots := len(self.members.vertices))
        self.aggregates.shorten_to(slots)
        if self.outputs:
            self.outputs.shorten_to(slots)
        self.is_too_large = self.held_size > self.allowed_size

    def admit(self, inputs: LayerInputs) -> Int64s:
        """After a window's deltas: take in the best nominees, and scan them. Returns the slots."""
        is_first = not inputs.versions.is_published and len(self.members) == 0
        is_first &= self.tuning.begins_full
        self._waited += 1
        if is_first:
            nominees, most_arcs = self._longest_lists(), self._graph.arc_count
        elif self.nominees.listed[0] > len(self.members) * _BATCH * (self._waited < _MOST_WAITED):
            nominees, self._waited = self.nominees.take(), 0
            most_arcs = _ARCS_ADMITTED * self._graph.pool.cores
        else:
            return _NONE
        room = self.room
        vertices = self._choose(self._ranked(inputs, nominees, room), room, most_arcs)
        if len(vertices) == 0:
            return _NONE
        slots = self.members.add(vertices)
        self._debts.extend_to(int(slots.max()) + 1)
        self.debts[slots] = 0
        if self.outputs:
            self.debts[slots] = _UNREAD_DEBT * self._graph.lengths(vertices) if is_first else 0
            self.outputs.extend_to(len(self.debts))
        return self.aggregates.rescan(inputs, slots)

    def charge_scans(self, slots: Int64s) -> None:
        """For those that a window scanned in place of deltas."""
        if len(slots):
            self.debts[slots] += self._graph.lengths(self.members.vertices[slots])

    def review(self, slots: Int64s) -> None:
        """Of those that a window has changed, note which are to leave."""
        are_leaving = np.empty(len(slots), np.bool_)
        accounts = (
            self.aggregates.totals.counts,
            self.debts,
            self.tuning.write_cost,
            self.nominees.least_length,
        )
        arguments = (*accounts, self._longest, self.outputs is None, slots, are_leaving)
        if any(self._graph.pool.share(len(slots), _SLOTS_AT_ONCE, _review, *arguments)):
            self._leaving.append(slots[are_leaving])

    def forget_window(self) -> None:
        """It was interrupted, and the next reviews every slot."""
        self._leaving = [_NONE]

    def publish(self) -> CachedRows:
        """No read may be running. Those that leave are not shown: their numbers may be reused."""
        assert self.outputs is not None
        leaving = np.sort(np.concatenate(self._leaving))
        slots = np.concatenate([leaving, *self.members.reassigned])
        holders = self.members.vertices[slots]
        holders[(holders == FREE) | places_in(leaving, slots)[1]] = 0
        outputs = self.outputs.publish(slots, holders)
        return CachedRows(self.members.index.table, outputs, self.debts, self.nominees)

    def settle(self) -> None:
        """After a publication, and before any vertex loses its number."""
        if len(self._leaving) > 1:
            self.members.remove(distinct(np.concatenate(self._leaving)))
            self.forget_window()
        self.members.reassigned.clear()

    @property
    def _longest(self) -> int:
        return 1 << self._graph.adjacency.short_order

    @property
    def _most_displacing(self) -> int:
        return _MOST_DISPLACING * self._graph.pool.cores

    def _longest_lists(self) -> Int64s:
        """About as many as there is room for. Reads may never come, so they get only long ones."""
        graph, least = self._graph, self.nominees.least_length
        step = 1 + len(graph.ids) // _LISTS_SAMPLED
        sampled = np.flatnonzero(graph.flags[::step] == OWNED) * step
        lengths = np.sort(graph.lengths(sampled))[::-1][self.room // step :]
        least = max(least, *lengths[:1], (self.tuning.long_length + 1) * bool(self.outputs))
        return graph.owned(lambda some: graph.lengths(some) >= least)

    def _ranked(self, inputs: LayerInputs, nominees: Int64s, room: int) -> Int64s:
        """Enough of the best, in order, each after its saving as `_choose` takes them.

        A saving is a length. So if there are far too many, the longest are appraised first.
        """
        wanted, step = room + self._most_displacing, 1 + len(nominees) // _NOMINEES_SAMPLED
        if len(nominees) > 2 * _APPRAISED_FIRST * wanted:
            lengths = np.sort(self._graph.lengths(nominees[::step]))[::-1]
            least = int(lengths[_APPRAISED_FIRST * wanted // step])
            if len(ranked := self._worthy(inputs, nominees, least)) >= wanted:
                return ranked
        return self._worthy(inputs, nominees, 0)

    def _worthy(self, inputs: LayerInputs, nominees: Int64s, least: int) -> Int64s:
        """Likewise: all that are at least so long, can be cached, and would repay."""
        graph, savings = self._graph, np.empty_like(nominees)
        evidence = inputs.lists, graph.flags, self.members.keepers.members, inputs.versions.slots
        space = np.empty((graph.pool.cores, _NOMINEES_AT_ONCE), np.int64)
        arguments = (*evidence, (*self.tuning[1:4], least), nominees, savings, space)
        graph.pool.share(len(nominees), _NOMINEES_AT_ONCE, _appraise, *arguments)
        worthy = np.flatnonzero(savings > 0)
        return distinct(savings[worthy] << NUMBER_SHIFT | nominees[worthy])[::-1]

    def _choose(self, ranked: Int64s, room: int, most_arcs: int) -> Int64s:
        savings = ranked >> NUMBER_SHIFT
        count = int(savings.cumsum().searchsorted(most_arcs, "right"))
        if count > room:
            count = room + self._displace(savings[room:count][: self._most_displacing])
        return np.sort(ranked[:count] & (1 << NUMBER_SHIFT) - 1)

    def _credits(self, slots: Int64s) -> Int64s:
        """How much more these may come to owe. Long lists that were used lately have the most."""
        degrees = np.minimum(self.aggregates.totals.counts[slots, DEGREE], self._longest)
        credits: Int64s = _PATIENCE * degrees - self.debts[slots]
        return credits

    def _poorest(self, count: int) -> Int64s:
        """At most so many slots, with the least credit. A sample says how little that is."""
        vertices, step = self.members.vertices, 1 + self.held_size // _LISTS_SAMPLED
        credits = np.sort(self._credits(step * np.flatnonzero(vertices[::step] != FREE)))
        most = credits[(count + count // 8) // step :][:1]

        def among(some: slice) -> Int64s:
            slots: Int64s = some.start + np.flatnonzero(vertices[some] != FREE)
            return slots.compress(self._credits(slots) <= most) if len(most) else slots

        slots = np.concatenate(self._graph.pool.map(len(vertices), _SLOTS_FOR_NUMPY, among))
        count = min(count, len(slots))
        return np.sort(slots[np.argpartition(self._credits(slots), count - 1)[:count]])

    def _displace(self, savings: Int64s) -> int:
        """Given those of some nominees, the highest first. Returns how many get a place."""
        vertices, count = self.members.vertices, _SLOTS_FOR_A_NOMINEE * len(savings)
        first = self._hand if self._hand < len(vertices) else 0
        slots = first + np.flatnonzero(vertices[first : first + count] != FREE)
        self._hand = first + count
        self.debts[slots] += savings.sum() // count
        left = self._credits(slots)
        poorest = np.argsort(left)[: len(savings)]
        leaving = slots[poorest[left[poorest] < savings[: len(poorest)]]]
        if len(leaving):
            self._leaving.append(leaving)
        return len(leaving)


@kernel
def _appraise(
    work: Work,
    lists: Adjacency,
    flags: Bytes,
    keepers: Members,
    undo_slots: Int32s,
    costs: tuple[int, int, int, int],
    nominees: Int64s,
    savings: Int64s,
    space: Int64s,
) -> None:
    """Unless the list is long, a neighbour that is a hub counts as two deltas: its row may well
    change in a busier window than this, and it needs a link."""
    (output_cost, delta_cost, long_length, least), deltas = costs, space[work.thread]
    for some in claims(work):
        for i in some:
            prefetch(lists.heads, nominees[i])
            prefetch(flags, nominees[i])
            prefetch_member(keepers, nominees[i])
        for i in some:
            may_join = flags[nominees[i]] == OWNED and not is_member(keepers, nominees[i])
            head = lists.heads[nominees[i]]
            savings[i] = head * (may_join & (length_of(head) >= least))
            prefetch_block(lists, savings[i], _NEIGHBOURS_SAMPLED)
        deltas[:] = 0
        for first in range(0, _NEIGHBOURS_SAMPLED, _NEIGHBOURS_AT_ONCE):  # most fail in the first
            for block in savings[some.start : some.stop]:
                for cell in range(first, min(first + _NEIGHBOURS_AT_ONCE, length_of(block))):
                    prefetch(undo_slots, entry_at(lists, block, cell) >> NUMBER_SHIFT)
                    prefetch(flags, entry_at(lists, block, cell) >> NUMBER_SHIFT)
            for at, i in enumerate(some):
                block, length = savings[i], length_of(savings[i])
                of_hub, sampled = 2 * (length <= long_length), min(length, _NEIGHBOURS_SAMPLED)
                for cell in range(first, min(first + _NEIGHBOURS_AT_ONCE, length)):
                    sender = np.uint64(entry_at(lists, block, cell) >> NUMBER_SHIFT)
                    deltas[at] += (undo_slots[sender] != 0) + of_hub * (flags[sender] & HUB != 0)
                savings[i] *= (length - output_cost) * sampled >= delta_cost * deltas[at] * length
        for i in some:
            savings[i] = length_of(savings[i])


@kernel
def _review(
    work: Work,
    counts: Int64s,
    debts: Int32s,
    write_cost: int,
    least_length: int,
    longest: int,
    are_used: bool,
    slots: Int64s,
    are_leaving: Bools,
) -> bool:
    """Says whether any is leaving. A degree stands in for the length, which is not at hand."""
    found = False
    for some in claims(work):
        for i in some:
            later, slot = slots[min(i + _AHEAD, some.stop - 1)], slots[i]
            prefetch(counts, later * counts.shape[1])
            prefetch(debts, later)
            length = min(counts[slot, DEGREE], longest)
            debts[slot] += write_cost
            are_leaving[i] = 2 * length < least_length or debts[slot] > _PATIENCE * length
            found |= are_leaving[i]
            if are_used:
                debts[slot] = 0
    return found
