"""Recovery: a worker's way from one generation to the next.

There is one remedy for every fault. The generation ends, the workers meet again, and the dataflow
joins, which rebuilds what is derived. The graph and the published view stay as they are.
"""

import asyncio
import logging
import time

from graphtide.dataflow.ports import Garbled
from graphtide.graph.spread import Outdated
from graphtide.log.connection import Log
from graphtide.log.cuts import Trimmed, read_horizon
from graphtide.log.messages import Progress, Room
from graphtide.node.exchange.link import LinkBroken
from graphtide.node.exchange.mesh import Mesh
from graphtide.node.exchange.rendezvous import Rendezvous
from graphtide.node.exchange.secure_socket import Connection
from graphtide.node.worker.driver import Driver
from graphtide.node.worker.freshness import PROMISE_S
from graphtide.node.worker.membership import Generation, StartOver, Tenure

# A replica that has not caught up by then may never, unless the writers are held back.
PATIENT_RECOVERY_S = 8.0

logger = logging.getLogger(__name__)


class Generations:
    """Has the driver work in each generation that the tenure announces."""

    def __init__(self, tenure: Tenure, rendezvous: Rendezvous, driver: Driver, log: Log) -> None:
        self.joined: int | None = None  # the generation whose workers are all connected
        self.peers = driver.worker.grid.peers
        self.connections: dict[int, Connection] = {}  # in that generation, by peer
        self._joined_s = 0.0
        self._tenure = tenure
        self._rendezvous = rendezvous
        self._driver = driver
        self._worker = driver.worker
        self._log = log

    async def run(self) -> None:
        """Go on until cancelled, or raise `StartOver`."""
        while True:
            generation = await self._tenure.current()
            over = asyncio.create_task(generation.over.wait())
            connections = await self._meet(generation, over)
            if connections is not None:
                mesh = Mesh(self._worker.index, connections, self._driver.traffic)
                self.connections = connections
                await self._work(generation, mesh, over)
                self.connections = {}
                await self._tenure.end(generation)
                await self._start_over_if_trimmed()

    def progress(self, replica: int, lag_s: float, room: Room | None) -> Progress | None:
        """What writers should be paced by: nothing during a fault that they need not feel."""
        if self.joined is None:
            return None
        if lag_s > PROMISE_S and time.monotonic() - self._joined_s < PATIENT_RECOVERY_S:
            return None
        position = self._worker.position if self._worker.recovering else self._worker.published
        return Progress(replica, self._worker.index, position or 0, room=room)

    async def _meet(
        self, generation: Generation, over: asyncio.Task[bool]
    ) -> dict[int, Connection] | None:
        """None if the generation is over first."""
        peers = {peer: generation.addresses[peer] for peer in self.peers}
        meeting = asyncio.create_task(
            self._rendezvous.meet(generation.number, self._worker.index, peers)
        )
        over.add_done_callback(lambda _: meeting.cancel())
        await asyncio.wait([meeting])
        return None if meeting.cancelled() else meeting.result()

    async def _work(self, generation: Generation, mesh: Mesh, over: asyncio.Task[bool]) -> None:
        logger.info(
            "joining generation %d at position %d", generation.number, self._worker.position
        )
        over.add_done_callback(lambda _: mesh.abort())
        self.joined, self._joined_s = generation.number, time.monotonic()
        try:
            await self._driver.run(mesh)
        except (LinkBroken, Garbled, Trimmed) as error:
            logger.warning("leaving generation %d: %s", generation.number, error)
            self.joined = None
            mesh.close()
        except Outdated as error:
            raise StartOver(str(error)) from error

    async def _start_over_if_trimmed(self) -> None:
        """Feeders seek the lowest position of any worker, and break their links if it is gone."""
        trimmed = (await read_horizon(self._log)).position
        if trimmed > self._worker.position:
            raise StartOver(f"the log is trimmed up to {trimmed}, so there is a later snapshot")
