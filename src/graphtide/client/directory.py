"""What the registry says about where to read: the cohorts, their workers, and the relays.

It may lag, and it stands still while the log is unreachable. That costs no right answer, because a
server refuses a greeting that names a seat which is not its own.
"""

import asyncio

from graphtide.client.direct import Addresses
from graphtide.client.lookup import Cohort
from graphtide.log.lineup import Replica, State, watch_lineup
from graphtide.log.registry import Registry, watch_membership
from graphtide.log.relays import watch_relays
from graphtide.protocol.access import Address
from graphtide.protocol.partition import Partitioner


class Directory:
    """Follows the registry from when it is made. Its attributes are set by the first `changed`."""

    cohorts: dict[State, Cohort]
    workers: Addresses
    relays: list[Address]

    def __init__(self, registry: Registry, partitioner: Partitioner) -> None:
        self._registry = registry
        self._partitioner = partitioner
        self._unheard = {"lineup", "members", "relays"}
        self._changed = asyncio.Event()
        watches = (self._watch_lineup(), self._watch_members(), self._watch_relays())
        self._watches = [asyncio.create_task(watch) for watch in watches]
        for watch in self._watches:
            watch.add_done_callback(lambda _: self._changed.set())

    async def changed(self) -> None:
        """Wait for news since the last call. Raises whatever has ended a watch."""
        await self._changed.wait()
        self._changed.clear()
        for watch in self._watches:
            if watch.done():
                watch.result()

    def close(self) -> None:
        for watch in self._watches:
            watch.cancel()

    async def _watch_lineup(self) -> None:
        async for lineup in watch_lineup(self._registry):
            states = {replica.state for replica in lineup.replicas}
            self.cohorts = {
                state: _cohort(lineup.in_state(state), self._partitioner) for state in states
            }
            self._heard("lineup")

    async def _watch_members(self) -> None:
        async for membership in watch_membership(self._registry):
            self.workers = {seat: each.read_address for seat, each in membership.members.items()}
            self._heard("members")

    async def _watch_relays(self) -> None:
        async for relays in watch_relays(self._registry):
            self.relays = list(relays.values())
            self._heard("relays")

    def _heard(self, topic: str) -> None:
        self._unheard.discard(topic)
        if not self._unheard:
            self._changed.set()


def _cohort(replicas: list[Replica], partitioner: Partitioner) -> Cohort:
    first = replicas[0]
    numbers = tuple(replica.number for replica in replicas)
    return Cohort(numbers, first.workers, first.model, first.output_width, partitioner)
