"""How full a worker is, and how many more additions it has room for.

Its memory counts as what it has now, plus a reserve for the most that it could come to need if
nothing more were added (`graphtide.dataflow.reserve`). So what was admitted survives any window, a
snapshot, a dump and a restart.

An *addition* is an update that may make the graph larger: it adds an edge, or sets features. Each
is priced at its worst. The price only limits how many may be acknowledged and not yet applied.
Once they are applied, what they really took is measured. A whole copy takes more of a stream that
has been cheap: as many as are likely to fit, if at their worst they would only cost it its view.

No answer depends on the caches of aggregates, so they shrink, to nothing, before a worker is full.
Their first part saves the most, so the smaller they are, the nearer to full they may take it.
"""

import asyncio
import logging
import math
import time
from collections.abc import Mapping
from contextlib import nullcontext
from typing import NamedTuple, NoReturn

import numpy as np

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.exchange.grid import MOST_DIRECT
from graphtide.dataflow.exchange.intake import ANY_AMOUNT
from graphtide.dataflow.reserve import Overdraft, Reserve, reserve_for
from graphtide.graph.footprint import Doublings
from graphtide.graph.widths import Widths
from graphtide.log.feed import LogFeed, most_held_bytes
from graphtide.log.messages import EdgePrice, Room
from graphtide.metadata.worker_status import MEMORY, describe_fullness, is_near, refusing_at
from graphtide.model.latest import limits_of
from graphtide.model.weights import Model
from graphtide.node import tuning
from graphtide.node.worker.addition_cost import AdditionCost
from graphtide.node.worker.assignments.ownership import StartOver
from graphtide.node.worker.driver import LONGEST_HOLD_S, Driver
from graphtide.node.worker.view import ServedView
from graphtide.protocol.text_ids import MOST_WORDS
from graphtide.system.memory import Memory, MemoryGauge, resident_heap_bytes

SHORTEST_INTERVAL_S, LONGEST_INTERVAL_S = 0.25, 1.0  # between measurements
MEASURING_SHARE = 0.01  # of a core

_LONGEST_WAIT_S = 1.5  # for a window to end
_ENDS_IN_A_LIMIT = 50_000_000  # no hard limit of a partition is reached with fewer ends of edges
_BOOKKEEPING_BYTES = 300  # for a new vertex: index, lists, the window's records, and their reserve
_KNOWN_END_SHARE = 0.25  # of a new vertex's price: for an arc, its links, copies and cached totals
_COPIES_OF_A_ROW = 2  # one is to undo, or in transit
_UNDO_BYTES = 8  # for a row that changes, besides its old value
_COPIES_OF_ATTRIBUTES = 12  # in two lists, as published and in links; a snapshot; the window's
_INTAKE_BYTES = 16 << 20  # for each core, and as much again: the records of all that a feed offers
_MOST_CORES = 11  # beyond which a larger window would save no work
_LENT_FACTOR = 4  # over what is spare, so that room still shrinks to nothing
_HELD_FACTOR = 2  # what a feed holds, over the intake
_RECENT_FACTOR = 2  # what it keeps for a replay, over what it holds
_CLEAR_OF_RECENT = 0.02  # of the limit: those batches give way before the graph's room is less
_ROUTING_FACTOR = 5  # the memory for routing and applying records, over their size
_MOST_FOR_WINDOWS = 0.2  # of the limit
_FOR_PASSING_VERTICES = 0.02  # of the limit: what a window may add when there is no room left
_GROWTH_BYTES = 64 << 20  # of the rows that a dump keeps, between a measurement and its beginning
_SPARED_FOR_A_DUMP = 0.8  # of what is spare. Without the rest, writes would be refused meanwhile
_FOR_OLD_ROWS = 0.99  # of the limit: a window that would go beyond it gives up the readers' view
# Of the limit: the room that caches leave the graph when they are nearly empty, and when whole.
_CLEAR_OF_EMPTY_CACHES, _CLEAR_OF_CACHES = 0.01, 0.02
_FOR_REGROWING = 0.005  # of the limit: spare besides that, so that no cache goes back and forth
_CACHE_STEPS = 32  # from nothing to their full size
_WORTH_LOGGING = 1 / 8  # of that size
_WORTH_TRIMMING = 0.01  # of the limit

logger = logging.getLogger(__name__)


def bytes_per_end(model: Model, workers: int) -> int:
    """The most memory that one end of an edge takes, with its reserve, if no table doubles: a new
    vertex, with a new neighbour. What hubs keep is apart, in the `Reserve`."""
    rows = [layer.aggregation.row_type.itemsize * layer.input_width for layer in model.layers]
    raw_bytes = 4 * model.schema.width if model.encoder else 0  # which only the owner keeps
    raw_bytes += sum(8 * each.width for each in model.patchings if each and workers == 1)
    sides = min(2, workers)  # with mirrors, an end may bring two vertices
    of_edge = _BOOKKEEPING_BYTES * sides + _attribute_bytes(model)
    raw_bytes += 8 * (1 + MOST_WORDS) * bool(model.schema.text_types)  # the longest id
    of_end = of_edge + raw_bytes + _COPIES_OF_A_ROW * sides * sum(rows)
    # However many workers share the ends, new features can reach a mirror on every one.
    return max(of_end, int((rows[0] + _UNDO_BYTES) / ends_per_addition(workers)))


def _attribute_bytes(model: Model) -> int:
    """Of one end of an edge."""
    copies = _COPIES_OF_ATTRIBUTES * (2 if limits_of(model) else 1)  # more lists have what counts
    return copies * 4 * Widths.of(model.schema).payload


def ends_per_addition(workers: int) -> float:
    """What the unluckiest worker gets. That is more than its share if all edges meet at its vertex,
    until the vertex is split. With many workers that happens early."""
    return max(2 / workers, min(0.5, 8 / workers))


class WindowSize(NamedTuple):
    """How much of the log a worker has in hand at once."""

    held_bytes: int  # of batches, in its feed
    intake_bytes: int
    routing_bytes: int  # that it takes to route and apply the intake, or a large batch

    @staticmethod
    def within(limit_bytes: int, cores: int) -> "WindowSize":
        """As large as the cores can use, unless memory is short."""
        affordable_bytes = int(_MOST_FOR_WINDOWS * limit_bytes / (_HELD_FACTOR + _ROUTING_FACTOR))
        intake_bytes = min(_INTAKE_BYTES * (1 + min(cores, _MOST_CORES)), affordable_bytes)
        return WindowSize(
            min(most_held_bytes(cores), _HELD_FACTOR * intake_bytes),
            intake_bytes,
            _ROUTING_FACTOR * intake_bytes,
        )


class Prices:
    """The most that further ends of edges can take: first they make the dearest tables double."""

    def __init__(self, doublings: Doublings, bytes_per_end: float) -> None:
        ends, sizes = doublings
        dear = np.flatnonzero(sizes > bytes_per_end * ends)
        dear = dear[np.argsort(ends[dear] / sizes[dear])]
        self._ends = np.append(0, ends[dear].cumsum())
        self._size_bytes = np.append(0, sizes[dear].cumsum())
        self._bytes_per_end = bytes_per_end

    def bytes_for(self, ends: float) -> float:
        beyond_bytes = max(0, ends - self._ends[-1]) * self._bytes_per_end
        return float(np.interp(ends, self._ends, self._size_bytes) + beyond_bytes)

    def ends_for(self, size_bytes: float) -> float:
        beyond = max(0, size_bytes - self._size_bytes[-1]) / self._bytes_per_end
        return float(np.interp(size_bytes, self._size_bytes, self._ends) + beyond)


class Capacity:
    """Pure: measurements are passed in."""

    def __init__(self, node: str, model: Model, workers: int, cores: int) -> None:
        self.room: Room | None = None  # unknown while the derived state is missing or behind
        self.fullness: dict[str, float] = {}
        self.limit_bytes = 0
        self._old_bytes = ANY_AMOUNT
        self.cache_fraction = 1.0  # of their full size, that there is memory for
        self.dump_bytes = 0  # what one that begins now may take
        self.question_bytes = 0  # likewise
        self.window = WindowSize(0, 0, 0)
        self._spare_ends = 0  # as in `room`, but known at all times
        self._cost, self._overdrawn_ends, self._has_overdrawn = AdditionCost(), 0.0, False
        # Pages that are given back are slow to get again. So that is done only near the limit,
        # and only when the heap keeps more than any work should need.
        self.should_trim = False
        # With another replica serving, nothing bounds what a worker replays for a lost peer.
        self.has_outgrown_its_view = False
        self._caught_up_at: float | None = None  # its fullness when it was last not recovering
        self._node = node
        self._bytes_per_end = bytes_per_end(model, workers)
        self._attribute_bytes = _attribute_bytes(model)
        self._ends_per_addition = ends_per_addition(workers)
        self._cores = cores
        self._keeps_recent = workers > MOST_DIRECT  # few workers replay quickly from the log

    def note(
        self,
        position: int | None,
        memory: Memory,
        reserve: Reserve,
        scratch_bytes: int,
        hard: Mapping[str, float],
    ) -> None:
        """All was measured after `position` had been published.

        `scratch_bytes` is the part of the heap that is there already for the reserve's copies and
        temporary arrays: what earlier ones have left, and the copies and batches held now.
        """
        limit_bytes = self.limit_bytes = memory.limit_bytes
        window = self.window = WindowSize.within(limit_bytes, self._cores)
        heap_bytes = reserve.copies_bytes + window.held_bytes
        heap_bytes += max(window.routing_bytes, reserve.working_bytes)
        peak_bytes = (
            memory.resident_bytes + reserve.state_bytes + max(0, heap_bytes - scratch_bytes)
        )
        prices = Prices(reserve.doublings, self._bytes_per_end + reserve.of_hubs_per_end)
        # With the next addition, so that a table that has no room to double makes the worker full.
        at = (peak_bytes + prices.bytes_for(self._ends_per_addition)) / limit_bytes
        self.fullness = {MEMORY: at, **hard}
        self._note_replay(position, at)
        self._size_caches(reserve, at)
        has_surplus = scratch_bytes > heap_bytes + _WORTH_TRIMMING * limit_bytes
        self.should_trim = has_surplus and is_near(MEMORY, at)
        ends = {name: (refusing_at(name) - at) * _ENDS_IN_A_LIMIT for name, at in hard.items()}
        spare_bytes = refusing_at(MEMORY) * limit_bytes - peak_bytes
        free_bytes = int(_FOR_OLD_ROWS * limit_bytes) - peak_bytes + reserve.optional_bytes
        # Additions that all cost their worst may take the room of old values that it can give up.
        is_lent = reserve.optional_bytes > 0 and at < refusing_at(MEMORY)
        lent_bytes = is_lent * min(_LENT_FACTOR * spare_bytes, free_bytes - spare_bytes)
        size_bytes = spare_bytes + lent_bytes  # that the additions fit in, at their worst
        ends[MEMORY] = prices.ends_for(size_bytes)
        wanted_bytes = reserve.whole_dump_bytes + _GROWTH_BYTES
        self.dump_bytes = int(min(_SPARED_FOR_A_DUMP * spare_bytes, wanted_bytes))
        self.question_bytes = int(spare_bytes - self.dump_bytes) // 2
        self._old_bytes = max(0, free_bytes) if reserve.optional_bytes else ANY_AMOUNT
        if overdraft := reserve.overdraft:
            most_bytes = int(_FOR_OLD_ROWS * limit_bytes) - peak_bytes + overdraft.reserved_bytes
            likely = self._likely_ends(overdraft, spare_bytes) * (at < refusing_at(MEMORY))
            lean = Prices(overdraft.doublings, self._bytes_per_end + reserve.of_hubs_per_end)
            self._overdrawn_ends = min(likely, lean.ends_for(most_bytes))
            if self._overdrawn_ends > ends[MEMORY]:
                ends[MEMORY], size_bytes = self._overdrawn_ends, most_bytes
                reserve, self._has_overdrawn = reserve._replace(doublings=overdraft.doublings), True
            if self._has_overdrawn:
                resident_bytes = overdraft.dearest_bytes - overdraft.reserved_bytes
                self._old_bytes = max(0, most_bytes + resident_bytes)
        self._spare_ends = int(spare_bytes / self._bytes_per_end)
        limit = min(ends, key=ends.__getitem__)
        reason = describe_fullness(self._node, limit, self.fullness[limit])
        if limit == MEMORY:
            reason += f" ({limit_bytes >> 20:,} MiB, set by {memory.source})"
        additions = max(0, int(ends[limit] / self._ends_per_addition))
        if additions:  # or a refusal far below the limit would make no sense
            reason += (
                f", and at worst {additions:,} more additions would take it"
                f" to the {refusing_at(limit):.0%} at which the graph stops growing"
            )
        hard_ends = min((ends[name] for name in hard), default=math.inf)
        price = self._edge_price(reserve, size_bytes, ends[limit], hard_ends)
        self.room = None if position is None else Room(position, additions, reason, price)

    def _likely_ends(self, overdraft: Overdraft, spare_bytes: float) -> float:
        of_vertices = overdraft.vertices * self._bytes_per_end
        self._cost.note(overdraft.additions, overdraft.list_bytes + of_vertices)
        return self._cost.likely_to_fit(spare_bytes) * self._ends_per_addition

    def _edge_price(
        self, reserve: Reserve, size_bytes: float, ends: float, hard_ends: float
    ) -> EdgePrice:
        """At which any edges fit in so many bytes, if they pay no more than so many `ends` would.

        An end whose id has been paid for brings no vertex, but may still make any table double.
        """
        if ends < 1:
            return EdgePrice()
        end_bytes = self._bytes_per_end + reserve.of_hubs_per_end
        vertex_bytes = (1 - _KNOWN_END_SHARE) * (self._bytes_per_end - self._attribute_bytes)
        share = 1 - vertex_bytes / end_bytes
        sooner = reserve.doublings._replace(ends=share * reserve.doublings.ends)
        markup = ends / Prices(sooner, end_bytes).ends_for(size_bytes)
        of_edge = min(1.0, max(markup * share, share, ends / hard_ends))
        return EdgePrice(of_edge, max(1.0, markup) * (1 - share) / self._ends_per_addition)

    def _note_replay(self, position: int | None, at: float) -> None:
        if position is not None:
            self._caught_up_at = at
        most = max(self._caught_up_at or math.inf, refusing_at(MEMORY)) + _FOR_PASSING_VERTICES
        self.has_outgrown_its_view = at > most

    def _size_caches(self, reserve: Reserve, at: float) -> None:
        if not reserve.full_cache_bytes:  # as with `latest`
            self.cache_fraction = 1.0
            return

        def fraction_leaving(spare: float) -> float:
            free = refusing_at(MEMORY) - _CLEAR_OF_EMPTY_CACHES - spare - at
            more_bytes = (_CLEAR_OF_CACHES - _CLEAR_OF_EMPTY_CACHES) * self.limit_bytes
            fraction = (reserve.cache_bytes + free * self.limit_bytes) / (
                reserve.full_cache_bytes + more_bytes
            )
            return int(_CACHE_STEPS * min(1, max(0, fraction))) / _CACHE_STEPS

        least = fraction_leaving(_FOR_REGROWING)
        self.cache_fraction = min(max(least, self.cache_fraction), fraction_leaving(0))

    def budget(self, numbers: int) -> Budget:
        """For the next windows, given how many numbers the graph had before it was measured."""
        least = int(_FOR_PASSING_VERTICES * self.limit_bytes / self._bytes_per_end)
        of_state = self._old_bytes, self.cache_fraction, self._bytes_per_end * self._has_overdrawn
        least = max(least, int(self._overdrawn_ends))
        return Budget(self.window.intake_bytes, numbers + self._spare_ends, least, *of_state)

    def recent_bytes(self, kept_bytes: int) -> int:
        """How much a feed may keep of the batches that it has given out, if it has kept so much."""
        spare_bytes = self._spare_ends * self._bytes_per_end - _CLEAR_OF_RECENT * self.limit_bytes
        wanted_bytes = _RECENT_FACTOR * self.window.held_bytes * self._keeps_recent
        return int(max(0, min(wanted_bytes, kept_bytes + spare_bytes)))

    def interval_s(self, cost_s: float) -> float:
        """Until the next measurement. Room stays valid however old it is, and only a large worker
        is dear to measure. Unless that one is near its limit, its room lasts a long interval."""
        if self.room is None or is_near(MEMORY, self.fullness[MEMORY]):
            return SHORTEST_INTERVAL_S
        return min(max(cost_s / MEASURING_SHARE, SHORTEST_INTERVAL_S), LONGEST_INTERVAL_S)


async def keep_measuring(
    capacity: Capacity, gauge: MemoryGauge, driver: Driver, view: ServedView
) -> NoReturn:
    """Go on until cancelled, or raise `StartOver`."""
    logged, is_between = capacity.cache_fraction, False
    while True:
        with driver.holding_next_window() if is_between else nullcontext() as has_ended:
            if has_ended:
                await asyncio.wait([asyncio.wrap_future(has_ended)], timeout=_LONGEST_WAIT_S)
            position = None if driver.worker.recovering else view.computed
            numbers = len(driver.worker.graph.ids)
            memory, reserve, scratch_bytes, cost_s = await asyncio.to_thread(
                _measure, gauge, driver
            )
        capacity.note(position, memory, reserve, scratch_bytes, driver.fullness)
        # What a running window holds counts twice, since the reserve has it too.
        is_near_limit = position is not None and is_near(MEMORY, capacity.fullness[MEMORY])
        is_between = is_near_limit and cost_s < LONGEST_HOLD_S / 2
        if _is_news(capacity.cache_fraction, logged):
            _log_caches(logged := capacity.cache_fraction, capacity.fullness[MEMORY])
        has_view = driver.worker.computed is not None  # a whole copy may have given it up
        if capacity.has_outgrown_its_view and has_view and driver.worker.is_compared:
            raise StartOver("there is no memory to keep old rows for readers during this replay")
        driver.worker.budget = capacity.budget(numbers)
        driver.chores.dump_memory_bytes = capacity.dump_bytes
        view.spare_bytes = capacity.question_bytes
        if isinstance(driver.feed, LogFeed):
            driver.feed.hold_at_most(capacity.window.held_bytes)
            driver.feed.most_recent_bytes = capacity.recent_bytes(driver.feed.recent_bytes)
        if capacity.should_trim:
            await asyncio.to_thread(tuning.return_freed_memory)
        await asyncio.sleep(capacity.interval_s(cost_s))


def _is_news(fraction: float, logged: float) -> bool:
    has_reached_an_end = fraction in (0, 1) or logged == 1
    return fraction != logged and (has_reached_an_end or abs(fraction - logged) >= _WORTH_LOGGING)


def _log_caches(fraction: float, at: float) -> None:
    if fraction == 1:
        logger.info("there is memory for the whole caches again")
    else:
        logger.warning(
            "at %.0f%% of the limit on memory, the caches get %.0f%% of their size, "
            "so reads and windows cost more",
            100 * at,
            100 * fraction,
        )


def _measure(gauge: MemoryGauge, driver: Driver) -> tuple[Memory, Reserve, int, float]:
    """What `Capacity.note` takes, and the CPU time that it took to find.

    In this order, a window that runs meanwhile can only make the worker seem fuller.
    """
    began_s = time.thread_time()
    reserve, heap_bytes = reserve_for(driver.worker), resident_heap_bytes()
    copied_bytes, allocated_bytes = driver.copied_bytes, tuning.allocated_heap_bytes()
    freed_bytes = 0 if allocated_bytes is None else heap_bytes - allocated_bytes
    scratch_bytes = freed_bytes + min(copied_bytes, driver.copied_bytes)
    return gauge.read(), reserve, scratch_bytes, time.thread_time() - began_s
