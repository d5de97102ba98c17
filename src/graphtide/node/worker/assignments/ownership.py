"""Taking an assignment in the registry, keeping it, and following the replica's epochs.

An epoch is the highest revision among a replica's members, so any worker ends one by writing
its own record again, and a restarted worker or a spare does so merely by taking its assignment.
"""

import asyncio
import logging
from dataclasses import dataclass, field

from graphtide.log.registry import Registry
from graphtide.metadata.membership import (
    Assignment,
    Member,
    Membership,
    read_membership,
    set_member,
    watch_membership,
)
from graphtide.protocol.access import Address
from graphtide.system.events import happens_within

# When a link breaks, all workers notice at once. Each waits a little longer than the one before
# it, so that as a rule only one of them writes, or none if the cause was a restart.
END_DELAY_S = 0.3
END_STAGGER_S = 0.1
END_TURNS = 8
# Workers of a larger replica have witnesses enough in it, and need not know the other replicas.
MOST_WATCHING_ALL = 64

logger = logging.getLogger(__name__)


class StartOver(Exception):
    """This process has nothing left that is of use. Its successor will find out what to do."""


@dataclass(frozen=True)
class Epoch:
    """One attempt of a replica's workers to work together."""

    number: int
    addresses: list[Address]  # by partition
    over: asyncio.Event = field(default_factory=asyncio.Event)


def end_delay_s(partition: int) -> float:
    """Beyond the first few, workers take their turns in sets that double in size."""
    turn = partition if partition < END_TURNS else END_TURNS * (partition // END_TURNS).bit_length()
    return END_DELAY_S + END_STAGGER_S * turn


class Ownership:
    """One process's hold on one assignment. Keep `follow` running after `begin`."""

    def __init__(
        self, registry: Registry, assignment: Assignment, member: Member, workers: int
    ) -> None:
        self._registry = registry
        self.assignment = assignment
        self.member = member
        self.members: dict[tuple[int, int], Member] = {}  # replaced, never changed
        self._watched = assignment.replica if workers > MOST_WATCHING_ALL else None
        self._keys = [(assignment.replica, partition) for partition in range(workers)]
        self._since = 0
        self._epoch: Epoch | None = None
        self._formed = asyncio.Event()

    async def begin(self, seen: Membership) -> None:
        """Take the assignment, unless its record has changed since `seen`."""
        revision = await self._register(seen)
        if revision is None:
            raise StartOver(f"another process has just taken {self.assignment}")
        self._since = revision

    async def follow(self) -> None:
        """Start and end epochs as the registry changes. Raises `StartOver` when displaced."""
        async for membership in watch_membership(self._registry, self._watched):
            if membership.revisions.get(self.assignment.key, 0) >= self._since:
                self._adopt(membership)

    async def current(self) -> Epoch:
        """The newest epoch known, once every assignment of the replica has had a holder."""
        await self._formed.wait()
        assert self._epoch is not None
        return self._epoch

    def read_index_address(self, partition: int | None) -> Address | None:
        """Where that partition's holder gives read indexes, if it has a holder."""
        member = (
            None if partition is None else self.members.get((self.assignment.replica, partition))
        )
        return (member.exchange_address[0], member.read_index_port) if member else None

    async def end(self, epoch: Epoch) -> None:
        """See to it that a broken epoch is followed by another."""
        if await happens_within(epoch.over, end_delay_s(self.assignment.partition)):
            return
        membership = await read_membership(self._registry)
        self._adopt(membership)
        if not epoch.over.is_set():
            logger.info("ending epoch %d", epoch.number)
            await self._register(membership)  # if that fails, the record has changed anyway
            await epoch.over.wait()

    async def _register(self, seen: Membership) -> int | None:
        revision = seen.revisions.get(self.assignment.key, 0)
        return await set_member(self._registry, *self.assignment.key, self.member, revision)

    def _adopt(self, membership: Membership) -> None:
        holder = membership.members.get(self.assignment.key)
        if holder is None:
            raise StartOver(f"replica {self.assignment.replica} has been retired")
        if holder != self.member:
            raise StartOver(f"{holder.node} has taken over {self.assignment}")
        self.members = membership.members
        if not all(key in membership.members for key in self._keys):
            return
        number = membership.epoch(self.assignment.replica)
        if self._epoch is not None:
            if number <= self._epoch.number:
                return
            self._epoch.over.set()
        addresses = [membership.members[key].exchange_address for key in self._keys]
        self._epoch = Epoch(number, addresses)
        self._formed.set()
