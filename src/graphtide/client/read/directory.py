"""What the registry says about where to read: the replica sets, their workers, and the relays.

It may lag, and it stands still while the log is unreachable. That costs no right answer, because a
server refuses a greeting that names an assignment which is not its own.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import msgspec

from graphtide.client.read.direct import Addresses
from graphtide.client.read.lookup import ReplicaSet
from graphtide.client.read.recent_positions import RecentPositions
from graphtide.client.read.teams import UNKNOWN_PLACEMENT, own_host
from graphtide.log.registry import MOST_WATCHERS, Registry
from graphtide.log.sequencer_client import recent_positions
from graphtide.metadata.membership import watch_membership
from graphtide.metadata.relays import watch_relays
from graphtide.metadata.topology import Replica, watch_topology
from graphtide.protocol.access import Address
from graphtide.protocol.partition import Partitioner

CLIENTS_PER_RELAY = 8  # as advised. Nothing else tells how many clients there are.

_RETRY_PAUSE_S = 0.5

logger = logging.getLogger(__name__)


class ReadDirectory:
    """Follows the registry from when it is made. Its attributes are set by the first `changed`."""

    replica_sets: list[ReplicaSet]  # the serving one first
    serving: ReplicaSet
    workers: Addresses
    relays: list[Address]

    def __init__(self, registry: Registry, partitioner: Partitioner) -> None:
        self.named: dict[str, ReplicaSet] = {}  # as `Topology.by_name`
        self.joining = ""  # the name of a candidate that is not read yet
        self.lapsed: tuple[str, ...] = ()  # as in `Topology`
        self.placement = UNKNOWN_PLACEMENT
        self.worker_kernels: set[str] = set()
        self.recent = RecentPositions(partial(recent_positions, registry.log))
        self._registry = Registry(registry.log)  # its own, since it sets `watchers`
        self._partitioner = partitioner
        self._unheard = {"topology", "members", "relays"}
        self._changed = asyncio.Event()
        watches = (self._watch_topology, self._watch_members, self._watch_relays)
        self._watches = [asyncio.create_task(_keep_running(watch)) for watch in watches]
        for watch in self._watches:
            watch.add_done_callback(self._note_end)

    async def changed(self) -> None:
        """Wait for news since the last call. Raises whatever has ended a watch."""
        await self._changed.wait()
        self._changed.clear()
        for watch in self._watches:
            if watch.done():
                watch.result()

    def close(self) -> None:
        self.recent.close()
        for watch in self._watches:
            watch.cancel()

    async def _watch_topology(self) -> None:
        async for topology in watch_topology(self._registry):
            sets = {each[0]: _replica_set(each, self._partitioner) for each in topology.sets}
            self.serving = sets[topology.serving[0]]
            self.replica_sets = sorted(sets.values(), key=lambda each: each is not self.serving)
            self.named = {name: sets[each[0]] for name, each in topology.by_name.items()}
            self.joining, self.lapsed = topology.newest[0].name, topology.lapsed
            self._heard("topology")

    async def _watch_members(self) -> None:
        async for membership in watch_membership(self._registry):
            self.workers = {
                assignment: each.read_address for assignment, each in membership.members.items()
            }
            self.worker_kernels = {each.kernel for each in membership.members.values()}
            cores = min((each.cores for each in membership.members.values()), default=1)
            self.placement = self.placement._replace(worker_cores=cores)
            self._heard("members")

    async def _watch_relays(self) -> None:
        async for relays in watch_relays(self._registry):
            self.relays = list(relays.values())
            self._registry.watchers = min(CLIENTS_PER_RELAY * len(relays), MOST_WATCHERS)
            self._heard("relays")
            if self.relays:  # afterwards, so that a slow name server holds up no read
                await self._find_own_host()

    async def _find_own_host(self) -> None:
        """It only saves a hop. Python refuses the thread once the main one has returned."""
        with suppress(RuntimeError):
            host = await asyncio.to_thread(own_host, self.relays)
            self.placement = self.placement._replace(own_host=host)
            self._heard("relays")

    def _note_end(self, watch: asyncio.Task[None]) -> None:
        if not watch.cancelled():
            watch.exception()  # all may fail alike, and `changed` raises only the first
        self._changed.set()

    def _heard(self, topic: str) -> None:
        self._unheard.discard(topic)
        if not self._unheard:
            self._changed.set()


async def _keep_running(watch: Callable[[], Awaitable[None]]) -> None:
    """A watch keeps the records that it has read, so only a new one is rid of a garbled record."""
    while True:
        try:
            await watch()
        except (msgspec.DecodeError, ValueError) as error:
            logger.warning("reading the registry again, since a record is garbled: %s", error)
        await asyncio.sleep(_RETRY_PAUSE_S)


def _replica_set(replicas: list[Replica], partitioner: Partitioner) -> ReplicaSet:
    first = replicas[0]
    numbers = tuple(replica.number for replica in replicas)
    details = first.type_widths, first.keep, first.layout.conventions + first.layout.digests
    return ReplicaSet(
        numbers, first.workers, first.model, first.output_width, partitioner, *details
    )
