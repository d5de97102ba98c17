"""The route through relays: each stretch's ids go to one relay, in one message.

A relay promises nothing but that each row has its true position and mark. So the minimum positions
are checked here, row by row, and it is here that a read waits. A row is *stranded* if it is missing
or too old, and no relay in good standing is still fetching it. Only those are asked for again, of
another relay, so a slow worker is not made slower. That is done once for every lookup, and after
that only for those whose partitions have since been heard from, plus one *scout* at a time. So
reads that pile up behind a dead or lagging partition cost the relays next to nothing.

Taking rows in costs the same for few as for many. So answers are set aside until every relay that
was asked has given one, or one of them is late.

If none of a stretch's relays is up, the lookup takes the direct route. Rows that the relays keep
failing to bring take a detour by it, but only if their relay is *cut off*: it is silent, or says
that it cannot reach one of their workers. A worker that is only slow would be as slow to a client.
Rows that come stale while another replica may be fresh take a detour too.

In a *crowd*, linking every client to every worker at once would stop them all. There, rows only
take detours, only round a relay that is cut off, and only as far as a `LinkBudget` allows.
"""

import asyncio
import random
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from graphtide.client.read import teams
from graphtide.client.read.channel import CHECK_INTERVAL_S, CONNECTING, Greeting
from graphtide.client.read.detours import Detours, Silences
from graphtide.client.read.direct import DirectRoute
from graphtide.client.read.link_budget import LinkBudget
from graphtide.client.read.lookup import MISSING, LookupCounters, ReplicaSet, RowLookup
from graphtide.client.read.overload import BUSY_FOR_S, MAX_WAIT_S
from graphtide.client.read.pacing import ReadPacer
from graphtide.client.read.relay_link import CHECKS_AT_ONCE, Receiver, RelayLink
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Bools, Float64s, Int64s
from graphtide.protocol.reads import ANY_PARTITION, MAX_IDS, UNPROVEN, UNSURE, relayed_row

PAUSE_MS_PER_STRETCH = 1  # for the client's own sake: a message costs it about 0.1 ms
LEAST_PATIENCE_S = 0.08
MOST_PATIENCE_S = 1.0
PATIENCE_IN_ROUND_TRIPS = 3
ROUND_TRIP_SMOOTHING = 0.02
SCOUT_INTERVAL_S = 0.05
SECOND_OPINION_S = 0.1  # for which a stale row is held, while a fresh one may be on its way
CROWD = 4096  # relays times workers. A relay stands for about 8 clients
TICK_S = CHECKS_AT_ONCE * CHECK_INTERVAL_S

_MOST_CONNECTING = 2  # in a stretch, since relays that are slow to greet may be greeting a crowd


@dataclass(eq=False, slots=True)
class _Ask:
    """Some rows of a lookup, which one relay was asked for."""

    link: RelayLink
    rows: Int64s
    sent_s: float


@dataclass(eq=False, slots=True)
class _PendingRequest:
    """A lookup, and how far the asking has got."""

    lookup: RowLookup
    needed: Int64s  # the least position for each row
    detours: Detours
    open: set[_Ask] = field(default_factory=set)
    awaited: set[_Ask] = field(default_factory=set)  # open, not late, and not yet heard from
    set_aside: list[tuple[_Ask, bytearray]] = field(default_factory=list)
    asked: dict[int, RelayLink] = field(default_factory=dict)  # most recently, by stretch
    sent_s: float = 0.0
    due_s: float = 0.0  # when to look for stranded rows
    may_retry: bool = True  # whatever the prospects
    is_waiting: bool = False  # for news of the partitions of its stranded rows

    def stranded(self) -> Int64s:
        is_stranded = self.lookup.positions == MISSING
        for ask in self.open:
            if not ask.link.is_shunned:
                is_stranded[ask.rows] = False
        return np.flatnonzero(is_stranded)


class RelayedRoute:
    """Shares the direct route's minimum positions, so either may follow the other."""

    def __init__(
        self, token: str, replica_set: ReplicaSet, pacer: ReadPacer, counters: LookupCounters
    ) -> None:
        self.direct = DirectRoute(token, replica_set, pacer, counters)
        self._greeting = Greeting.to(
            token, replica_set.replicas[0], ANY_PARTITION, replica_set.partitioner
        )
        self._replica_set = replica_set
        self._workers = replica_set.workers
        self._row = relayed_row(replica_set.width)
        self._pacer = pacer
        self._counters = counters
        self._relays: Sequence[Address] = []
        self._placement = teams.UNKNOWN_PLACEMENT
        self._choices: list[list[Address]] = []  # by stretch
        self._first_partitions = np.zeros(0, np.int64)
        self._links: dict[Address, RelayLink] = {}
        self._requests: dict[RowLookup, _PendingRequest] = {}
        self._heard_position = np.full(replica_set.workers, MISSING, np.int64)  # by partition
        self._heard_s = np.zeros(replica_set.workers)
        self._silences = Silences(replica_set.workers)
        self._link_budget = LinkBudget(replica_set.workers)
        self._round_trip_s = 0.0
        self._scouted_s = 0.0
        self._loop = asyncio.get_running_loop()
        self._checking = False

    def set_relays(self, relays: Sequence[Address], placement: teams.RelayPlacement) -> None:
        """Use these relays from now on. All clients must be given them in the same order."""
        if (relays, placement) != (self._relays, self._placement):
            self._relays, self._placement = relays, placement
            self._choices = teams.stretches(relays, self._workers, random.Random(), placement)
            firsts = teams.first_partitions(len(self._choices), self._workers) if relays else []
            self._first_partitions = np.array(firsts, np.int64)
            for address in self._links.keys() - set(relays):
                self._links.pop(address).close()

    def begin(self, lookup: RowLookup) -> None:
        """Fetch the rows, for as long as it takes or until `end`."""
        if not self._relays or lookup.ids.ndim > 1:  # text needs whole copies, which need no relay
            self.direct.begin(lookup)
            return
        needed = np.maximum(self.direct.min_positions.of(lookup.ranges), lookup.at_least)
        detours = Detours(lookup, self._replica_set, self.direct)
        request = self._requests[lookup] = _PendingRequest(lookup, needed, detours)
        self._pacer.hear(PAUSE_MS_PER_STRETCH * len(self._choices))
        self._ask(request, rows := np.arange(len(lookup.ids)))
        self._go_round_silent_relays(request, rows)
        if not self._checking:
            self._checking = True
            self._loop.call_later(TICK_S, self._check)

    def end(self, lookup: RowLookup) -> None:
        """Forget a lookup, whether or not it is complete."""
        if (request := self._requests.pop(lookup, None)) is None:
            self.direct.end(lookup)
            return
        request.detours.end()
        if lookup.positions.min() == MISSING:  # a short timeout may have left no time for a review
            self._note_silences(request, request.stranded())

    def waits_s(self, now_s: float) -> Float64s:
        """By partition, how long a new read would queue at an overloaded server."""
        waits_s = self.direct.waits_s(now_s)
        for stretch, (first, stop) in enumerate(pairwise(self._first_partitions.tolist())):
            if link := self._choose(stretch, None):
                waits_s[first:stop] = link.backlog.wait_s(now_s)
        return waits_s

    def explain(self, lookup: RowLookup, row: int) -> str:
        """Why a row has not come, for an error's message."""
        if lookup not in self._requests:
            return self.direct.explain(lookup, row)
        partition, needed = lookup.owners[row], self._requests[lookup].needed[row]
        if MISSING < (heard := self._heard_position[partition]) < needed:
            return f"partition {partition} (it was at position {heard}, and {needed} is needed)"
        return f"partition {partition} (no relay has brought its rows)"

    @property
    def _is_crowd(self) -> bool:
        return len(self._relays) * self._workers > CROWD

    @property
    def _patience_s(self) -> float:
        usual_s = PATIENCE_IN_ROUND_TRIPS * self._round_trip_s
        return min(max(LEAST_PATIENCE_S, usual_s), MOST_PATIENCE_S)

    def _may_go_round(self, partitions: Int64s) -> Bools:
        """Those from which the relay that would be asked now is cut off, if they are affordable."""
        may = np.ones(len(partitions), np.bool_)
        stretches = self._first_partitions.searchsorted(partitions, "right") - 1
        for stretch in set(stretches.tolist()) if self._relays else ():
            if link := self._choose(stretch, None):
                may[stretches == stretch] = link.is_cut_off_from(partitions[stretches == stretch])
        if self._is_crowd and may.any():
            may[may] = self._link_budget.take(partitions[may], time.monotonic())
        return may

    def _ask(self, request: _PendingRequest, rows: Int64s) -> None:
        """Send each relay its stretch of `rows`, which rise."""
        cuts = request.lookup.owners[rows].searchsorted(self._first_partitions).tolist()
        by_stretch = {index: rows[a:b] for index, (a, b) in enumerate(pairwise(cuts)) if a < b}
        chosen = ((index, self._choose(index, request.asked.get(index))) for index in by_stretch)
        links = {index: link for index, link in chosen if link}
        if not self._relays or (len(links) < len(by_stretch) and not self._is_crowd):
            self._requests.pop(request.lookup).detours.end()
            self.direct.begin(request.lookup)
            return
        request.asked = links
        request.sent_s = time.monotonic()
        request.due_s = request.sent_s + self._patience_s
        for stretch, link in links.items():
            for start in range(0, len(own := by_stretch[stretch]), MAX_IDS):
                self._send(link, request, own[start : start + MAX_IDS])

    def _send(self, link: RelayLink, request: _PendingRequest, rows: Int64s) -> None:
        if not link.is_full:  # or else the rows will be found stranded
            ask = _Ask(link, rows, request.sent_s)
            request.open.add(ask)
            request.awaited.add(ask)
            receiver = Receiver(
                partial(self._hear, request, ask), partial(self._close, request, ask)
            )
            link.read(
                request.lookup.ids[rows], receiver, request.lookup.eager, request.lookup.deadline
            )
            self._counters.messages += 1

    def _choose(self, stretch: int, tried: RelayLink | None) -> RelayLink | None:
        """The first relay that is in good standing and was not just tried, or else any.

        If reads queue there, the next may be better: that relay's machine may be all that is slow.
        """
        fallback = queued = None
        now_s = time.monotonic()
        for link in self._links_up(stretch):
            if not link.is_shunned and not link.is_full and link is not tried:
                if queued:
                    return min(queued, link, key=lambda each: each.backlog.wait_s(now_s))
                if link.backlog.wait_s(now_s) <= MAX_WAIT_S / 2:
                    return link
                queued = link
            if fallback is None or (fallback.is_shunned and not link.is_shunned):
                fallback = link
        return queued or fallback

    def _links_up(self, stretch: int) -> Iterator[RelayLink]:
        connecting = 0
        for address in self._choices[stretch]:
            if address not in self._links:
                if connecting >= _MOST_CONNECTING and self._is_crowd:
                    continue
                self._links[address] = RelayLink(address, self._greeting, self._pacer)
            connecting += self._links[address].trouble == CONNECTING
            if self._links[address].is_up:
                yield self._links[address]

    def _hear(
        self, request: _PendingRequest, ask: _Ask, body: bytearray, is_unproven: bool
    ) -> None:
        if is_unproven:
            np.frombuffer(body, self._row)["stale"] |= UNPROVEN
        trip_s = min(time.monotonic() - ask.sent_s, self._patience_s)  # late ones count for little
        self._round_trip_s += ROUND_TRIP_SMOOTHING * (trip_s - self._round_trip_s)
        request.set_aside.append((ask, body))
        request.awaited.discard(ask)
        self._take_unless_awaiting(request)

    def _close(self, request: _PendingRequest, ask: _Ask, was_lost: bool) -> None:
        request.open.remove(ask)
        request.awaited.discard(ask)
        request.may_retry |= was_lost
        request.due_s = min(request.due_s, 0.0 if was_lost else ask.sent_s + LEAST_PATIENCE_S)
        self._take_unless_awaiting(request)

    def _take_unless_awaiting(self, request: _PendingRequest) -> None:
        if request.awaited or not request.set_aside:
            return
        answers, request.set_aside = request.set_aside, []
        came = np.frombuffer(b"".join([body for _, body in answers]), self._row)
        places, pieces, start = came["place"].astype(np.int64), [], 0
        for ask, body in answers:
            stop = start + len(body) // self._row.itemsize
            pieces.append(ask.rows[places[start:stop]])
            start = stop
        self._take(request, np.concatenate(pieces), came)

    def _take(self, request: _PendingRequest, rows: Int64s, came: NDArray[np.void]) -> None:
        lookup, positions = request.lookup, came["position"].copy()
        partitions = lookup.owners[rows]
        self._heard_position[partitions], self._heard_s[partitions] = positions, time.monotonic()
        self._silences.end(partitions)
        if lookup not in self._requests:
            return
        good = positions >= request.needed[rows]
        # The client has seen more than their home has, so some other replica may well have it.
        is_ahead = not lookup.eager and (request.needed[rows[~good]] > lookup.at_least).any()
        lookup.eager |= not good.all()
        # The client may reach a replica that the relay does not, and may have read from it.
        if (is_unsure := came["stale"] & UNSURE != 0).any():
            if self._is_crowd:
                is_unsure[is_unsure] = self._may_go_round(partitions[is_unsure])
            self._accept_later(lookup, rows[good & is_unsure], came[good & is_unsure])
            request.detours.add(rows[is_unsure])
            good &= ~is_unsure
        if not good.all():
            came, rows = came[good], rows[good]
        self._accept(lookup, rows, came)
        if is_ahead and lookup in self._requests and len(stranded := request.stranded()):
            request.asked = {}  # the same relay, which from then on goes no lower either
            self._counters.retries += 1
            self._ask(request, stranded)

    def _accept(self, lookup: RowLookup, rows: Int64s, came: NDArray[np.void]) -> None:
        self.direct.min_positions.lift_each(lookup.ranges[rows], came["position"])
        lookup.embeddings[rows] = came["embedding"]
        lookup.positions[rows], lookup.clocks[rows] = came["position"], came["clock"]
        lookup.marks[rows] = came["stale"]
        lookup.on_progress()

    def _accept_later(self, lookup: RowLookup, rows: Int64s, came: NDArray[np.void]) -> None:
        """Those that a detour has not brought by then."""

        def settle() -> None:
            if lookup in self._requests:
                is_missing = lookup.positions[rows] == MISSING
                self._accept(lookup, rows[is_missing], came[is_missing])

        left_s = lookup.deadline - time.monotonic()
        self._loop.call_later(min(SECOND_OPINION_S, left_s / 2), settle)

    def _note_silences(self, request: _PendingRequest, stranded: Int64s) -> None:
        partitions = request.lookup.owners[stranded]
        self._silences.begin(partitions[self._heard_s[partitions] < request.sent_s])

    def _go_round_silent_relays(self, request: _PendingRequest, rows: Int64s) -> None:
        """Unless they are overloaded, since then the workers may be too."""
        is_busy = time.monotonic() - self._pacer.busy_s < BUSY_FOR_S
        if self._silences.has_long_one and not is_busy and request.lookup in self._requests:
            rows = self._silences.among(request.lookup, rows)
            partitions, is_gone_round = request.lookup.owners[rows], self._silences.is_gone_round
            is_gone_round[partitions[self._may_go_round(partitions)]] = True
            request.detours.add(rows[is_gone_round[partitions]])

    def _check(self) -> None:
        patience_s, now_s = self._patience_s, time.monotonic()
        self._silences.tick()
        for link in list(self._links.values()):
            link.check(patience_s)
        for request in [request for request in self._requests.values() if request.awaited]:
            if request.due_s <= now_s or now_s - request.sent_s > patience_s / 2:
                request.awaited.clear()
                self._take_unless_awaiting(request)
        for request in [request for request in self._requests.values() if request.due_s <= now_s]:
            self._review(request, now_s)
        if now_s - self._scouted_s > SCOUT_INTERVAL_S:
            self._scout(now_s)
        self._checking = bool(self._requests)
        if self._checking:
            self._loop.call_later(TICK_S, self._check)

    def _review(self, request: _PendingRequest, now_s: float) -> None:
        if request.lookup not in self._requests:  # a detour has just completed it
            return
        rows = request.stranded()
        request.is_waiting = len(rows) > 0
        request.due_s = now_s + min(now_s - request.sent_s, MOST_PATIENCE_S) / 4
        self._note_silences(request, rows)
        if len(rows) and (request.may_retry or self._is_promising(request, rows)):
            self._ask_again(request, rows)
        self._go_round_silent_relays(request, rows)

    def _is_promising(self, request: _PendingRequest, rows: Int64s) -> bool:
        """Whether one of the rows would have come, had it been asked for a moment ago."""
        partitions = request.lookup.owners[rows]
        is_new = self._heard_s[partitions] > request.sent_s
        return bool((is_new & (self._heard_position[partitions] >= request.needed[rows])).any())

    def _scout(self, now_s: float) -> None:
        self._scouted_s = now_s
        if waiting := [request for request in self._requests.values() if request.is_waiting]:
            request = min(waiting, key=lambda request: request.sent_s)
            self._ask_again(request, request.stranded())

    def _ask_again(self, request: _PendingRequest, rows: Int64s) -> None:
        request.may_retry = request.is_waiting = False
        self._counters.retries += 1
        self._ask(request, rows)
