"""The gateway process: `python -m graphtide.gateway.server CONFIG.json`.

It listens at once, whether or not the cluster is there. It holds nothing that anyone relies on,
so it may be killed at any moment.
"""

import asyncio
import math
import socket
import ssl

import uvicorn
import uvloop
from uvicorn.protocols.http.h11_impl import H11Protocol

from graphtide.gateway.app import make_app
from graphtide.gateway.arrivals import Arrivals
from graphtide.gateway.backend import Backend
from graphtide.gateway.config import Certificate, GatewayConfig
from graphtide.gateway.monitor import Monitor
from graphtide.log.connection import Log
from graphtide.metadata.description import end_with_cluster
from graphtide.node.listener import Caller, Listener
from graphtide.node.logs import log_as_json
from graphtide.node.startup import read_config
from graphtide.protocol import tls
from graphtide.protocol.access import Access
from graphtide.protocol.certificates import host_identity

STOP_GRACE_S = 2


class _Connection(H11Protocol):
    """Uvicorn's faster parser puts no limit on the size of a stranger's headers."""

    arrivals: Arrivals
    unread_since_s = math.inf  # of the bytes that came before the loop watched this connection

    def data_received(self, data: bytes) -> None:
        self.app_state["arrived_s"] = min(self.arrivals.earliest_s, self.unread_since_s)
        self.unread_since_s = math.inf
        super().data_received(data)

    def connection_lost(self, exc: Exception | None) -> None:
        self.app_state["caller"].release()
        super().connection_lost(exc)


class _Server(uvicorn.Server):
    """Takes its connections from our listener. Uvicorn's own keeps any number, for ever."""

    def __init__(self, settings: uvicorn.Config, listener: Listener, arrivals: Arrivals) -> None:
        super().__init__(settings)
        self._listener = listener
        self._arrivals = arrivals

    async def startup(self, sockets: list[socket.socket] | None = None) -> None:
        await super().startup(sockets)
        self._listener.start(self._attend)

    async def shutdown(self, sockets: list[socket.socket] | None = None) -> None:
        self._listener.close()
        await super().shutdown(sockets)

    async def _attend(self, caller: Caller) -> None:
        state = {"caller": caller}  # which each request gets
        connection = _Connection(self.config, self.server_state, state)
        connection.arrivals = self._arrivals
        if not self.config.ssl:  # or the request comes only after a handshake
            connection.unread_since_s = self._arrivals.of_unwatched(caller.socket)
        await caller.attach(connection, self.config.ssl)


async def _run(config: GatewayConfig, certificate: Certificate | None) -> None:
    backend = Backend(Access(config.log_urls, config.token))
    log = Log(config.log_urls, config.token)
    monitor = Monitor(log)
    settings = uvicorn.Config(
        make_app(backend, monitor, config.token),
        ws="none",
        lifespan="off",
        log_config=None,
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_graceful_shutdown=STOP_GRACE_S,
        ssl_certfile=certificate.chain_file if certificate else None,
        ssl_keyfile=certificate.key_file if certificate else None,
    )
    settings.load()
    if settings.ssl and tls.is_encrypted(config.token):
        settings.ssl.minimum_version = ssl.TLSVersion.TLSv1_3
    listener, arrivals = Listener.at("http", config.host, config.port), Arrivals()
    async with asyncio.TaskGroup() as tasks:
        endless = backend.run(), arrivals.run(), end_with_cluster(log)
        chores = [tasks.create_task(each) for each in endless]
        await _Server(settings, listener, arrivals).serve(sockets=[])
        for chore in chores:
            chore.cancel()


def main() -> None:
    config = read_config(GatewayConfig)
    log_as_json(config.node, "gateway")
    if config.certificate is None and tls.is_encrypted(config.token):
        with tls.in_memory(host_identity(config.token, config.host)) as descriptor:
            path = f"/dev/fd/{descriptor}"
            uvloop.run(_run(config, Certificate(path, path)))
    else:
        uvloop.run(_run(config, config.certificate))


if __name__ == "__main__":
    main()
