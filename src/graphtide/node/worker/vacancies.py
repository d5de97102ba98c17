"""Finding a seat: the node's own, one that nobody has had, or one whose holder is silent.

The decisions are in `seating`. Another's seat, or one that nobody has had, is first reserved, so
that of many nodes that want it, those who lose the race need only choose again.
"""

import asyncio
import logging
import random
from contextlib import AbstractContextManager

from graphtide.log.connection import Log
from graphtide.log.lineup import current_lineup, read_lineup
from graphtide.log.questions import answering, canvass
from graphtide.log.registry import Entry, Membership, Registry, read_membership, watch_membership
from graphtide.node.worker.config import Seat, WorkerConfig
from graphtide.node.worker.seating import ROLL_CALL_S, RollCalls, allowed_seats, own_seat

_RESERVATIONS_PREFIX = "reservations."
_TAKEOVERS_PREFIX = "takeovers."

logger = logging.getLogger(__name__)


def answering_roll_calls(log: Log, node: str) -> AbstractContextManager[None]:
    """Show, for as long as the block runs, that `node` is alive and in touch with the log."""
    return answering(log, _roll_subject(node), node.encode)


async def find_seat(registry: Registry, config: WorkerConfig) -> tuple[Seat, Membership]:
    """Stand by until there is a seat to take. Returns it, and the membership judged by."""
    await read_lineup(registry)
    search = _Search(registry, config, await read_membership(registry))
    if seat := await search.free_seat():
        return seat, search.membership
    logger.info("standing by as a spare")
    async with asyncio.TaskGroup() as tasks:
        following = tasks.create_task(search.follow())
        while not (seat := await search.abandoned_seat() or await search.free_seat()):
            continue
        following.cancel()
    return seat, search.membership


class _Search:
    """Alternate `free_seat` and `abandoned_seat`. Each judges by `membership` as it leaves it."""

    def __init__(self, registry: Registry, config: WorkerConfig, membership: Membership) -> None:
        self.membership = self._newest = membership
        self._registry = registry
        self._config = config
        self._roll_calls = RollCalls([])
        self._reservations: dict[str, Entry] = {}
        self._waited_for: dict[Seat, Entry] = {}  # other spares' takeovers

    async def follow(self) -> None:
        async for membership in watch_membership(self._registry):
            if membership.revision > self._newest.revision:
                self._newest = membership

    async def free_seat(self) -> Seat | None:
        """Waits for the log's majority, so no roll is called while that is out of reach."""
        config, lineup = self._config, await current_lineup(self._registry)
        self.membership = self._newest
        seats = self._roll_calls.seats = allowed_seats(config, lineup.seats(), self.membership)
        if (seat := own_seat(config, self.membership)) and seat.key in lineup.seats():
            return seat
        if config.seat is not None or config.is_spare:
            return None
        return await self._reserve(
            [Seat(*key) for key in seats if key not in self.membership.members]
        )

    async def abandoned_seat(self) -> Seat | None:
        holders = [self.membership.members.get(seat.key) for seat in self._roll_calls.due()]
        answered = await _call_roll(self._registry.log, [each.node for each in holders if each])
        for seat in self._roll_calls.abandoned_seats(self.membership, answered):
            if await self._reserve_takeover(seat):
                holder = self.membership.members.get(seat.key)
                logger.warning("taking over %s from %s", seat, holder)
                return seat
        return None

    async def _reserve_takeover(self, seat: Seat) -> bool:
        """A spare that got there first is given as many calls as the holder was, and no more."""
        key = f"{_TAKEOVERS_PREFIX}{seat.replica}.{seat.partition}"
        holding = str(self.membership.revisions.get(seat.key, 0)).encode()
        entry = await self._registry.get(key)
        if entry and entry.value == holding and entry != self._waited_for.get(seat):
            self._waited_for[seat] = entry
            self._roll_calls.count_afresh(seat)
            return False
        revision = entry.revision if entry else 0
        return bool(await self._registry.compare_and_set(key, holding, revision))

    async def _reserve(self, seats: list[Seat]) -> Seat | None:
        keys = {f"{_RESERVATIONS_PREFIX}{seat.replica}.{seat.partition}": seat for seat in seats}
        while unreserved := sorted(keys.keys() - self._reservations.keys()):
            key = random.choice(unreserved)
            if await self._registry.compare_and_set(key, self._config.node.encode(), 0):
                return keys[key]
            self._reservations = await self._registry.entries(_RESERVATIONS_PREFIX)
        return None


async def _call_roll(log: Log, nodes: list[str]) -> set[str]:
    """Those that answer within `ROLL_CALL_S`."""
    answered: set[str] = set()

    def take(answer: bytes) -> bool:
        answered.add(answer.decode(errors="replace"))
        return False  # the wait also paces the calls

    await canvass(log, map(_roll_subject, nodes), take, ROLL_CALL_S)
    return answered


def _roll_subject(node: str) -> str:
    return f"workers.roll.{node.encode().hex()}"
