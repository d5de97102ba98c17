"""Finding a seat: the node's own, one that nobody has had, or one whose holder should give way.

A holder gives way if it is silent, if it is a straggler, or if its machine is in two replicas.

The decisions are in `seating`. Another's seat, or one that nobody has had, is first reserved, so
that of many nodes that want it, those who lose the race need only choose again.

A machine keeps to one replica: for new seats by a plan (`planning`), and for takeovers by the order
of their reservations. It joins a second only as a last resort, when nobody else has come.
"""

import asyncio
import logging
import math
import random
import secrets
import time
from collections import Counter
from collections.abc import Set
from contextlib import AbstractContextManager

import msgspec

from graphtide.log.connection import MOST_PATIENCE_S, Log, happens_within
from graphtide.log.lineup import Lineup, current_lineup, read_lineup
from graphtide.log.questions import answering, canvass
from graphtide.log.registry import Entry, Membership, Registry, read_membership, watch_membership
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.node.worker.planning import planned_replica
from graphtide.node.worker.seating import (
    ROLL_CALL_S,
    RollCalls,
    misplaced_seats,
    own_seat,
    replicas_at,
)
from graphtide.node.worker.stragglers.fitness import would_do_well
from graphtide.node.worker.stragglers.messages import ReplacementRequests, gather_vitals
from graphtide.node.worker.stragglers.watch import spread_sample
from graphtide.protocol.access import is_loopback

RECONSIDER_S = 4.0  # in which another spare that has reserved the seat can take it

_RESERVATIONS_PREFIX = "reservations."
_TAKEOVERS_PREFIX = "takeovers."
_SPARES_SUBJECT = "workers.spares"

logger = logging.getLogger(__name__)


def answering_roll_calls(log: Log, node: str) -> AbstractContextManager[None]:
    """Show, for as long as the block runs, that `node` is alive and in touch with the log."""
    return answering(log, _roll_subject(node), node.encode)


async def find_seat(
    registry: Registry, config: WorkerConfig, requests: ReplacementRequests | None = None
) -> tuple[Seat, Membership]:
    """Stand by until there is a seat to take. Returns it, and the membership judged by."""
    lineup = await read_lineup(registry)
    search = _Search(registry, config, lineup, await read_membership(registry))
    if seat := await search.free_seat():
        return seat, search.membership
    logger.info("standing by as a spare")
    requests = requests or ReplacementRequests()
    with (
        answering(registry.log, _SPARES_SUBJECT, lambda: msgspec.json.encode(config.replica)),
        requests.listening(registry.log),
    ):
        async with asyncio.TaskGroup() as tasks:
            following = tasks.create_task(search.follow())
            while not (
                seat := await search.abandoned_seat()
                or await search.free_seat()
                or await search.badly_held_seat(requests)
            ):
                continue
            following.cancel()
    return seat, search.membership


class _Search:
    """Call the ways of finding a seat by turns. Each judges by `membership` as it leaves it."""

    def __init__(
        self, registry: Registry, config: WorkerConfig, lineup: Lineup, membership: Membership
    ) -> None:
        self.membership = self._newest = membership
        self._registry = registry
        self._config = config
        self._lineup = lineup
        self._roll_calls = RollCalls([])
        self._reservations: dict[str, Entry] = {}
        self._waited_for: dict[Seat, Entry] = {}  # other spares' takeovers
        self._planned: dict[int, int | None] = {}  # this machine's replica, by the first new one
        self._joining: set[int] = set()  # where its other spares were found to be taking over
        self._declined_s = -math.inf

    async def follow(self) -> None:
        async for membership in watch_membership(self._registry):
            if membership.revision > self._newest.revision:
                self._newest = membership

    async def free_seat(self) -> Seat | None:
        """Waits for the log's majority, so no roll is called while that is out of reach."""
        config, self._lineup = self._config, await current_lineup(self._registry)
        self.membership, seats = self._newest, self._lineup.seats()
        allowed = self._roll_calls.seats = [
            key for key in seats if config.replica in (None, key[0])
        ]
        if (seat := own_seat(config, self.membership)) and seat.key in seats:
            return seat
        if config.seat is not None or config.is_spare:
            return None
        free = [Seat(*key) for key in allowed if key not in self.membership.members]
        if free and self._keeps_apart:
            replica = await self._planned_replica()
            free = [seat for seat in free if seat.replica == replica]
        return await self._reserve(free)

    async def abandoned_seat(self) -> Seat | None:
        holders = [self.membership.members.get(seat.key) for seat in self._roll_calls.due()]
        answered = await _call_roll(self._registry.log, [each.node for each in holders if each])
        if answered is None:
            return None
        abandoned = self._roll_calls.abandoned_seats(self.membership, answered)
        if seat := await self._suitable_seat(abandoned) or await self._last_resort():
            logger.warning("taking over %s from %s", seat, self.membership.members.get(seat.key))
        return seat

    async def badly_held_seat(self, requests: ReplacementRequests) -> Seat | None:
        """A straggler's, or else one that is misplaced, if this spare would do well in it."""
        if time.monotonic() - self._declined_s < RECONSIDER_S:
            return None
        host, members = self._config.host, self.membership.members
        held = replicas_at(host, self._lineup.seats(), self.membership)
        allowed = {seat for key in self._roll_calls.seats if self._suits(seat := Seat(*key), held)}
        wanted = [seat for seat in allowed if requests.fault_of(members.get(seat.key))]
        if not wanted and self._keeps_apart and len(held) < 2:
            wanted = list(allowed.intersection(misplaced_seats(self._lineup, self.membership)))
            wanted = [seat for seat in wanted if members[seat.key].host != host]
        if not wanted:
            return None
        random.shuffle(wanted)  # so that spares seldom want the same
        seat, fault = wanted[0], requests.fault_of(members[wanted[0].key])
        is_wise = await would_do_well(host, seat, self.membership, fault)
        if is_wise and (fault or await self._are_others_fresh(seat.replica)):
            alike = [each for each in wanted if members[each.key].host == members[seat.key].host]
            if taken := await self._suitable_seat(alike):
                holder = members[taken.key].node
                reason = fault.describe(holder) if fault else f"{holder}, which is out of place"
                logger.warning("taking over %s from %s", taken, reason)
                return taken
        self._declined_s = time.monotonic()
        return None

    async def _are_others_fresh(self, replica: int) -> bool:
        """Whether every other replica has been fresh for a while, with its present members."""
        holders = {
            member.node: self.membership.generation(each.number)
            for each in self._lineup.serving
            if each.number != replica
            for partition in spread_sample(range(each.workers))
            if (member := self.membership.members[each.number, partition])
        }
        answers = await gather_vitals(self._registry.log, holders)
        return len(answers) == len(holders) and all(
            each.generation == holders[node] and each.is_fresh for node, each in answers.items()
        )

    @property
    def _keeps_apart(self) -> bool:
        """Whether there are several replicas, and can be several machines."""
        return len(self._lineup.replicas) > 1 and not is_loopback(self._config.host)

    async def _planned_replica(self) -> int | None:
        if (first := self._lineup.newest[0].number) not in self._planned:
            self._planned[first] = await planned_replica(self._registry, self._config, self._lineup)
        return self._planned[first]

    async def _suitable_seat(self, abandoned: list[Seat]) -> Seat | None:
        """Reserve one that puts this machine in no further replica."""
        if not abandoned:
            self._joining = set()
            return None
        held = replicas_at(self._config.host, self._lineup.seats(), self.membership)
        for seat in abandoned:
            if not self._suits(seat, held | self._joining):
                continue
            if not (reservation := await self._reserve_takeover(seat)):
                continue
            if self._keeps_apart:
                self._joining = await self._replicas_joined_before(reservation)
            if self._suits(seat, self._joining):
                return seat
            await self._registry.compare_and_set(_takeover_key(seat), b"", reservation)
        return None

    def _suits(self, seat: Seat, joined: Set[int]) -> bool:
        return not (self._keeps_apart and joined) or seat.replica in joined

    async def _replicas_joined_before(self, revision: int) -> set[int]:
        """Reservations are read first, so a spare that sits down meanwhile is seen either way."""
        takeovers = await self._registry.entries(_TAKEOVERS_PREFIX)
        membership, seats = await read_membership(self._registry), self._lineup.seats()
        joined = replicas_at(self._config.host, seats, membership)
        for seat in (Seat(*key) for key in seats):
            entry = takeovers.get(_takeover_key(seat))
            ours = _holding(seat, membership) + self._config.host.encode()
            if entry and entry.revision < revision and entry.value == ours:
                joined.add(seat.replica)
        return joined

    async def _last_resort(self) -> Seat | None:
        """A second replica on one machine is worth it only if that replica can be made whole."""
        if not (neglected := self._roll_calls.neglected_seats()):
            return None
        spares = await _replicas_of_spares(self._registry.log)
        lacking = Counter(seat.replica for seat in neglected)
        for seat in neglected:
            can_be_whole = spares[None] + spares[seat.replica] >= lacking[seat.replica]
            if can_be_whole and await self._reserve_takeover(seat):
                return seat
        return None

    async def _reserve_takeover(self, seat: Seat) -> int | None:
        """A spare that got there first is given as many calls as the holder was, and no more."""
        key, holding = _takeover_key(seat), _holding(seat, self.membership)
        entry = await self._registry.get(key)
        if entry and entry.value.startswith(holding) and entry != self._waited_for.get(seat):
            self._waited_for[seat] = entry
            self._roll_calls.count_afresh(seat)
            return None
        ours, revision = holding + self._config.host.encode(), entry.revision if entry else 0
        return await self._registry.compare_and_set(key, ours, revision)

    async def _reserve(self, seats: list[Seat]) -> Seat | None:
        keys = {f"{_RESERVATIONS_PREFIX}{seat.replica}.{seat.partition}": seat for seat in seats}
        while unreserved := sorted(keys.keys() - self._reservations.keys()):
            key = random.choice(unreserved)
            if await self._registry.compare_and_set(key, self._config.node.encode(), 0):
                return keys[key]
            self._reservations = await self._registry.entries(_RESERVATIONS_PREFIX)
        return None


def _takeover_key(seat: Seat) -> str:
    return f"{_TAKEOVERS_PREFIX}{seat.replica}.{seat.partition}"


def _holding(seat: Seat, membership: Membership) -> bytes:
    """How a reservation to take over from the present holder begins. The spare's host follows."""
    return b"%d " % membership.revisions.get(seat.key, 0)


async def _replicas_of_spares(log: Log) -> Counter[int | None]:
    """How many spares keep to each replica, and under None how many will take any."""
    spares = Counter[int | None]()

    def take(answer: bytes) -> bool:
        spares[msgspec.json.decode(answer, type=int | None)] += 1
        return False

    await canvass(log, [_SPARES_SUBJECT], take, ROLL_CALL_S)
    return spares


async def _call_roll(log: Log, nodes: list[str]) -> set[str] | None:
    """Those that answer within `ROLL_CALL_S`, or None if this spare's own link has failed.

    The time runs from when the server has the calls, and all that it has by the end is waited for.
    Otherwise a spare with a slow network would take every holder for dead.
    """
    answered: set[str] = set()
    inbox = f"_INBOX.{secrets.token_hex(12)}"
    with log.subscription(inbox, lambda answer: answered.add(answer.body.decode(errors="replace"))):
        for node in nodes:
            log.publish(_roll_subject(node), b"", inbox)
        were_sent = await _round_trip(log)
        await asyncio.sleep(ROLL_CALL_S)
        return answered if were_sent and await _round_trip(log) else None


async def _round_trip(log: Log) -> bool:
    answered = asyncio.Event()
    log.ping(answered.set)
    return await happens_within(answered, MOST_PATIENCE_S)


def _roll_subject(node: str) -> str:
    return f"workers.roll.{node.encode().hex()}"
