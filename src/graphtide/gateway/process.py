"""What each of a gateway's processes does: serve the connections that the front gives it."""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncIterator
from contextlib import AbstractContextManager, asynccontextmanager, nullcontext
from functools import partial

import msgspec
import uvicorn

from graphtide.gateway.app import make_app
from graphtide.gateway.arrivals import Arrivals
from graphtide.gateway.backend import Backend
from graphtide.gateway.channel import Hold, Offers, answering, ask
from graphtide.gateway.config import GatewayConfig
from graphtide.gateway.connection import HttpConnection
from graphtide.gateway.https import RenewableContext
from graphtide.gateway.metrics import Activity
from graphtide.gateway.positions import SharedPositions
from graphtide.gateway.requests import KnownCaller
from graphtide.protocol.access import Access
from graphtide.system import tls

STOP_GRACE_S = 2

logger = logging.getLogger(__name__)


class _Server(uvicorn.Server):
    def capture_signals(self) -> AbstractContextManager[None]:  # type: ignore[override]
        """The front takes them, and stops all processes together."""
        return nullcontext()


class Process:
    """`handover` is where a fork gets the descriptors of its connections."""

    def __init__(
        self,
        config: GatewayConfig,
        front: Hold,
        positions: SharedPositions,
        handover: socket.socket | None = None,
    ) -> None:
        self._front, self._handover = front, handover
        self._backend = Backend(Access(config.log_urls, config.token), front, positions)
        self._server = _Server(self._settings(config))
        oldest = (
            ssl.TLSVersion.TLSv1_3 if tls.is_encrypted(config.token) else ssl.TLSVersion.TLSv1_2
        )
        self._https = RenewableContext(config.certificate, oldest) if config.certificate else None
        self._arrivals = Arrivals()
        self._serving: dict[int, asyncio.Future[list[None]]] = {}
        self._has_stopped = asyncio.Event()
        self.offers: Offers = {
            "connection": self._take_connection,
            "loss": answering(self._serving.__getitem__),
            "activity": answering(self._activity),
            "stop": answering(self.stop),
        }

    async def run(self) -> None:
        """Never returns, even after `stop`. Raises `AnotherCluster`."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._backend.run())
            tasks.create_task(self._arrivals.run())
            await self._server.serve(sockets=[])  # its own listener would keep any number, for ever
            self._has_stopped.set()

    async def stop(self) -> None:
        """Return once the requests under way have ended, or have had `STOP_GRACE_S`."""
        self._backend.end_writes_within(STOP_GRACE_S)  # the server begins to count a little later
        self._server.should_exit = True
        await self._has_stopped.wait()

    async def serve(self, number: int, accepted: socket.socket) -> None:
        """Until the connection is lost, and closed. The front knows it by its number."""
        loop, context = asyncio.get_running_loop(), self._https.current() if self._https else None
        state = {"admission": KnownCaller(partial(ask, self._front, "admit", number))}
        connection = HttpConnection(self._server, self._arrivals, state)
        try:
            if not context:  # or the request comes only after a handshake
                connection.unread_since_s = self._arrivals.of_unwatched(accepted)
            await loop.connect_accepted_socket(lambda: connection, accepted, ssl=context)
        except OSError as error:
            logger.debug("no handshake: %r", error)
            accepted.close()
        else:
            await connection.is_lost.wait()

    @asynccontextmanager
    async def _take_connection(self, number: int) -> AsyncIterator[None]:
        """Descriptors come in the order of these calls. One for which there is no room is lost."""
        assert self._handover
        _, descriptors, _, _ = socket.recv_fds(self._handover, 1, 1)
        serving = (self.serve(number, socket.socket(fileno=each)) for each in descriptors)
        self._serving[number] = asyncio.gather(*serving)
        try:
            yield
        finally:
            del self._serving[number]

    async def _activity(self) -> object:
        return msgspec.to_builtins(Activity(self._backend.backlog, self._backend.durations))

    def _settings(self, config: GatewayConfig) -> uvicorn.Config:
        settings = uvicorn.Config(
            make_app(self._backend, self._front, config.token),
            ws="none",
            lifespan="off",
            log_config=None,
            access_log=False,
            proxy_headers=False,
            server_header=False,
            timeout_graceful_shutdown=STOP_GRACE_S,
        )
        settings.load()
        return settings
