"""Recovery: a worker's way from one epoch to the next.

There is one remedy for every fault. The epoch ends, the workers meet again, and the dataflow
joins, which rebuilds what is derived. The graph and the published view stay as they are.
"""

import asyncio
import logging
import time

from graphtide.dataflow.ports import Garbled
from graphtide.graph.vertex_cut import Outdated
from graphtide.log.connection import Log
from graphtide.log.cuts import Trimmed, read_log_start
from graphtide.log.messages import Progress, Room
from graphtide.node.exchange.link import LinkBroken
from graphtide.node.exchange.mesh import Mesh
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.exchange.secure_socket import Connection
from graphtide.node.worker.assignments.ownership import Epoch, Ownership, StartOver
from graphtide.node.worker.driver import Driver
from graphtide.protocol.reads import PROMISE_S
from graphtide.snapshots.stores.blobs import StorageError

# A replica that has not caught up by then may never, unless the writers are held back.
PATIENT_RECOVERY_S = 8.0

logger = logging.getLogger(__name__)


class Epochs:
    """Has the driver work in each epoch that `Ownership` announces."""

    def __init__(
        self, ownership: Ownership, rendezvous: Rendezvous, driver: Driver, log: Log
    ) -> None:
        self.joined: int | None = None  # the epoch whose workers are all connected
        self.peers = driver.worker.grid.peers
        self.connections: dict[int, Connection] = {}  # in that epoch, by peer
        self._patient_until_s = 0.0
        self._windows_before = 0  # that it had published when it joined
        self._ownership = ownership
        self._rendezvous = rendezvous
        self._driver = driver
        self._worker = driver.worker
        self._log = log

    async def run(self) -> None:
        """Go on until cancelled, or raise `StartOver`."""
        while True:
            epoch = await self._ownership.current()
            over = asyncio.create_task(epoch.over.wait())
            connections = await self._meet(epoch, over)
            if connections is not None:
                mesh = Mesh(self._worker.index, connections, self._driver.traffic)
                self.connections = connections
                await self._work(epoch, mesh, over)
                self.connections = {}
                await self._ownership.end(epoch)
                await self._start_over_if_trimmed()

    def progress(self, replica: int, lag_s: float, room: Room | None) -> Progress | None:
        """What writers should be paced by: nothing during a fault that they need not feel."""
        if self.joined is None or self._worker.is_stranded:
            return None
        if lag_s <= PROMISE_S and self._worker.counters.windows > self._windows_before:
            self._patient_until_s = 0.0  # it has caught up, so any later lag is the load's
        if lag_s > PROMISE_S and time.monotonic() < self._patient_until_s:
            return None
        position = self._worker.computed
        if position is None or self._worker.recovering:  # it may have given up its view
            position = self._worker.position
        return Progress(replica, self._worker.index, position, room=room)

    async def _meet(self, epoch: Epoch, over: asyncio.Task[bool]) -> dict[int, Connection] | None:
        """None if the epoch is over first."""
        peers = {peer: epoch.addresses[peer] for peer in self.peers}
        meeting = asyncio.create_task(
            self._rendezvous.meet(epoch.number, self._worker.index, peers)
        )
        over.add_done_callback(lambda _: meeting.cancel())
        await asyncio.wait([meeting])
        return None if meeting.cancelled() else meeting.result()

    async def _work(self, epoch: Epoch, mesh: Mesh, over: asyncio.Task[bool]) -> None:
        logger.info("joining epoch %d at position %d", epoch.number, self._worker.position)
        over.add_done_callback(lambda _: mesh.abort())
        self.joined, self._windows_before = epoch.number, self._worker.counters.windows
        self._patient_until_s = time.monotonic() + PATIENT_RECOVERY_S
        try:
            await self._driver.run(mesh)
        except (LinkBroken, Garbled, Trimmed) as error:
            logger.warning("leaving epoch %d: %s", epoch.number, error)
            self.joined = None
            mesh.close()
        except (Outdated, StorageError) as error:  # the latter, while it reads its snapshot
            raise StartOver(str(error)) from error

    async def _start_over_if_trimmed(self) -> None:
        """Log readers seek the workers' lowest position, and break their links if it is gone."""
        trimmed = (await read_log_start(self._log)).position
        if trimmed > self._worker.position:
            raise StartOver(f"the log is trimmed up to {trimmed}, so there is a later snapshot")
