"""The route through relays: each stretch's ids go to one relay, in one message.

A relay promises nothing but that each row has its true position and mark. So the floors are
checked here, row by row, and it is here that a read waits. A row is *stranded* if it is missing or
too old, and no relay in good standing is still fetching it. Only those are asked for again, of
another relay, so a slow worker is not made slower. That is done once for every lookup, and after
that only for those whose partitions have since been heard from, plus one *scout* at a time. So
reads that pile up behind a dead or lagging partition cost the relays next to nothing.

If none of a stretch's relays is up, the lookup takes the direct route.
"""

import asyncio
import random
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise

import numpy as np

from graphtide.client import teams
from graphtide.client.channel import CHECK_INTERVAL_S, Greeting
from graphtide.client.direct import DirectRoute
from graphtide.client.lookup import MISSING, Cohort, Counters, Lookup
from graphtide.client.pacing import Pacer
from graphtide.client.relay_link import Receiver, RelayLink
from graphtide.protocol.access import Address
from graphtide.protocol.arrays import Int64s
from graphtide.protocol.reads import ANY_PARTITION, MAX_IDS, relayed_row

PAUSE_MS_PER_STRETCH = 1  # for the client's own sake: a message costs it about 0.1 ms
LEAST_PATIENCE_S = 0.08
MOST_PATIENCE_S = 1.0
PATIENCE_IN_ROUND_TRIPS = 3
ROUND_TRIP_SMOOTHING = 0.02
SCOUT_INTERVAL_S = 0.05


@dataclass(eq=False, slots=True)
class _Ask:
    """Some rows of a lookup, which one relay was asked for."""

    link: RelayLink
    rows: Int64s
    sent_s: float


@dataclass(eq=False, slots=True)
class _Errand:
    """A lookup, and how far the asking has got."""

    lookup: Lookup
    needed: Int64s  # the least position for each row
    open: set[_Ask] = field(default_factory=set)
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

    def close(self, ask: _Ask, was_lost: bool) -> None:
        self.open.remove(ask)
        self.may_retry |= was_lost
        self.due_s = min(self.due_s, 0.0 if was_lost else ask.sent_s + LEAST_PATIENCE_S)


class RelayedRoute:
    """Shares the direct route's floors, so either may follow the other."""

    def __init__(self, token: str, cohort: Cohort, pacer: Pacer, counters: Counters) -> None:
        self.direct = DirectRoute(token, cohort, pacer, counters)
        self._greeting = Greeting.to(token, cohort.replicas[0], ANY_PARTITION)
        self._workers = cohort.workers
        self._row = relayed_row(cohort.width)
        self._pacer = pacer
        self._counters = counters
        self._relays: Sequence[Address] = []
        self._choices: list[list[Address]] = []  # by stretch
        self._first_partitions = np.zeros(0, np.int64)
        self._links: dict[Address, RelayLink] = {}
        self._errands: dict[Lookup, _Errand] = {}
        self._heard_position = np.full(cohort.workers, MISSING, np.int64)  # by partition
        self._heard_s = np.zeros(cohort.workers)
        self._round_trip_s = 0.0
        self._scouted_s = 0.0
        self._loop = asyncio.get_running_loop()
        self._checking = False

    def set_relays(self, relays: Sequence[Address]) -> None:
        """Use these relays from now on. All clients must be given them in the same order."""
        if relays != self._relays:
            self._relays = relays
            self._choices = teams.stretches(relays, self._workers, random.Random())
            firsts = teams.first_partitions(len(self._choices), self._workers) if relays else []
            self._first_partitions = np.array(firsts, np.int64)
            for address in self._links.keys() - set(relays):
                self._links.pop(address).close()

    def begin(self, lookup: Lookup) -> None:
        """Fetch the rows, for as long as it takes or until `end`."""
        if not self._relays:
            self.direct.begin(lookup)
            return
        needed = np.maximum(self.direct.floors.of(lookup.owners), lookup.at_least)
        errand = self._errands[lookup] = _Errand(lookup, needed)
        self._pacer.hear(PAUSE_MS_PER_STRETCH * len(self._choices))
        self._ask(errand, np.arange(len(lookup.ids)))
        if not self._checking:
            self._checking = True
            self._loop.call_later(CHECK_INTERVAL_S, self._check)

    def end(self, lookup: Lookup) -> None:
        """Forget a lookup, whether or not it is complete."""
        if self._errands.pop(lookup, None) is None:
            self.direct.end(lookup)

    def explain(self, lookup: Lookup, row: int) -> str:
        """Why a row has not come, for an error's message."""
        if lookup not in self._errands:
            return self.direct.explain(lookup, row)
        partition, needed = lookup.owners[row], self._errands[lookup].needed[row]
        if MISSING < (heard := self._heard_position[partition]) < needed:
            return f"partition {partition} (it was at position {heard}, and {needed} is needed)"
        return f"partition {partition} (no relay has brought its rows)"

    @property
    def _patience_s(self) -> float:
        usual_s = PATIENCE_IN_ROUND_TRIPS * self._round_trip_s
        return min(max(LEAST_PATIENCE_S, usual_s), MOST_PATIENCE_S)

    def _ask(self, errand: _Errand, rows: Int64s) -> None:
        """Send each relay its stretch of `rows`, which rise."""
        cuts = errand.lookup.owners[rows].searchsorted(self._first_partitions).tolist()
        by_stretch = {index: rows[a:b] for index, (a, b) in enumerate(pairwise(cuts)) if a < b}
        links = {index: link for index in by_stretch if (link := self._choose(index, errand))}
        if not self._relays or len(links) < len(by_stretch):
            del self._errands[errand.lookup]
            self.direct.begin(errand.lookup)
            return
        errand.asked = links
        errand.sent_s = time.monotonic()
        errand.due_s = errand.sent_s + self._patience_s
        for stretch, own in by_stretch.items():
            for start in range(0, len(own), MAX_IDS):
                self._send(links[stretch], errand, own[start : start + MAX_IDS])

    def _send(self, link: RelayLink, errand: _Errand, rows: Int64s) -> None:
        if not link.is_full:  # or else the rows will be found stranded
            ask = _Ask(link, rows, errand.sent_s)
            errand.open.add(ask)
            receiver = Receiver(partial(self._take, errand, ask), partial(errand.close, ask))
            link.read(errand.lookup.ids[rows], receiver, errand.lookup.eager)
            self._counters.messages += 1

    def _choose(self, stretch: int, errand: _Errand) -> RelayLink | None:
        """The first relay that is in good standing and was not just tried, or else any."""
        fallback = None
        for link in self._links_up(stretch):
            if not link.is_shunned and not link.is_full and link is not errand.asked.get(stretch):
                return link
            if fallback is None or (fallback.is_shunned and not link.is_shunned):
                fallback = link
        return fallback

    def _links_up(self, stretch: int) -> Iterator[RelayLink]:
        for address in self._choices[stretch]:
            if address not in self._links:
                self._links[address] = RelayLink(address, self._greeting, self._pacer)
            if self._links[address].is_up:
                yield self._links[address]

    def _take(self, errand: _Errand, ask: _Ask, body: bytearray) -> None:
        lookup, now_s = errand.lookup, time.monotonic()
        came = np.frombuffer(body, self._row)
        rows, positions = ask.rows[came["place"]], came["position"].copy()
        partitions = lookup.owners[rows]
        self._heard_position[partitions], self._heard_s[partitions] = positions, now_s
        trip_s = min(now_s - ask.sent_s, self._patience_s)  # a few late answers count for little
        self._round_trip_s += ROUND_TRIP_SMOOTHING * (trip_s - self._round_trip_s)
        if lookup not in self._errands:
            return
        good = positions >= errand.needed[rows]
        if not good.all():
            lookup.eager = True  # a relay prefers the replica that trails
            came, rows, positions, partitions = (
                x[good] for x in (came, rows, positions, partitions)
            )
        self.direct.floors.lift_each(partitions, positions)
        lookup.embeddings[rows] = came["embedding"]
        lookup.positions[rows] = positions
        lookup.stale[rows] = came["stale"]
        lookup.on_progress()

    def _check(self) -> None:
        for link in list(self._links.values()):
            link.check(self._patience_s)
        now_s = time.monotonic()
        for errand in [errand for errand in self._errands.values() if errand.due_s <= now_s]:
            self._review(errand, now_s)
        if now_s - self._scouted_s > SCOUT_INTERVAL_S:
            self._scout(now_s)
        self._checking = bool(self._errands)
        if self._checking:
            self._loop.call_later(CHECK_INTERVAL_S, self._check)

    def _review(self, errand: _Errand, now_s: float) -> None:
        rows = errand.stranded()
        errand.is_waiting = len(rows) > 0
        errand.due_s = now_s + min(now_s - errand.sent_s, MOST_PATIENCE_S) / 4
        if len(rows) and (errand.may_retry or self._is_promising(errand, rows)):
            self._ask_again(errand, rows)

    def _is_promising(self, errand: _Errand, rows: Int64s) -> bool:
        """Whether one of the rows would have come, had it been asked for a moment ago."""
        partitions = errand.lookup.owners[rows]
        is_new = self._heard_s[partitions] > errand.sent_s
        return bool((is_new & (self._heard_position[partitions] >= errand.needed[rows])).any())

    def _scout(self, now_s: float) -> None:
        self._scouted_s = now_s
        if waiting := [errand for errand in self._errands.values() if errand.is_waiting]:
            errand = min(waiting, key=lambda errand: errand.sent_s)
            self._ask_again(errand, errand.stranded())

    def _ask_again(self, errand: _Errand, rows: Int64s) -> None:
        errand.may_retry = errand.is_waiting = False
        self._counters.retries += 1
        self._ask(errand, rows)
