"""The proxy process: it listens where guests expect a NATS server, and speaks as one.

nats-server cannot be trusted with a guest's bytes, so a guest has no login there. An admin is told
the server's own port, and is passed through if it stays. The proxy keeps nothing that matters: a
client has a link to each node's, and leaves a dead one as it would a dead server.
"""

import asyncio
import logging

import uvloop

from graphtide.log.connection import (
    SYSTEM_USER,
    USERS,
    Log,
    endpoint_of,
)
from graphtide.log.nats.link import HANDSHAKE_S, Link
from graphtide.node.listener import Caller, Listener, descriptor_limit
from graphtide.node.logs import log_as_json
from graphtide.node.proxy import wire
from graphtide.node.proxy.appends import Appends
from graphtide.node.proxy.config import ProxyConfig
from graphtide.node.proxy.connection import Connection
from graphtide.node.proxy.guest import Guest
from graphtide.node.proxy.parties import Parties
from graphtide.node.startup import crash_on_failed_callbacks, read_config
from graphtide.node.tuning import keep_freed_memory
from graphtide.protocol.errors import AnotherCluster, Unauthorized
from graphtide.protocol.tls import server_context
from graphtide.protocol.tokens import Role, password, role_granted

MAX_GUESTS = 16_384  # or a third of the descriptors that the process may have, since each takes two

_SHEDDING_INTERVAL_S = 0.05

logger = logging.getLogger(__name__)


class Proxy:
    """Listens from when it is made."""

    def __init__(self, config: ProxyConfig) -> None:
        self._config = config
        server_url = f"{config.host}:{config.server_port}"
        self._server = endpoint_of(server_url, config.token)
        self._log = Log([server_url], config.token)
        self._appends = Appends(self._log)
        self._tls = server_context(config.token)
        self._listener = Listener.at("log", config.host, config.port)
        self._parties = Parties(min(MAX_GUESTS, descriptor_limit() // 3))
        self._info = wire.info(config.node, config.port, config.server_port)
        self._listener.greeting = b"" if self._tls else self._info

    async def run(self) -> None:
        """Raises `AnotherCluster`, whose batches it would judge by the wrong schema."""
        self._listener.start(self._attend)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._appends.run())
            while not self._log.is_replaced.is_set():
                await asyncio.sleep(_SHEDDING_INTERVAL_S)
                self._parties.shed()
            raise AnotherCluster

    async def _attend(self, caller: Caller) -> None:
        """Nothing that a caller sends is logged."""
        if (connection := await Connection.accept(caller, self._tls)) is None:
            return
        try:
            await self._converse(caller, connection)
        except* wire.Violation as violations:
            connection.send(wire.error(str(violations.exceptions[0])))
        except* (EOFError, OSError, Unauthorized) as errors:
            logger.debug("a connection has ended: %s", type(errors.exceptions[0]).__name__)
        finally:
            caller.release()
            connection.close()

    async def _converse(self, caller: Caller, connection: Connection) -> None:
        if self._tls:
            connection.send(self._info)
        line = await connection.read_line()
        role = self._role_of(wire.parse_login(line))
        caller.release()  # `Parties` bounds the guests, who must not take the nodes' places
        server = self._server
        if role is Role.ADMIN:
            async with asyncio.timeout(HANDSHAKE_S):
                ends = await asyncio.open_connection(server.host, server.port, ssl=server.context)
            await connection.splice(line, *ends)
        else:
            await self._serve_guest(role, caller.host, connection)

    def _role_of(self, login: wire.Login) -> Role:
        role = role_granted(login.password, self._config.token)
        is_system = role is Role.ADMIN and login.user == SYSTEM_USER
        if role is None or not (is_system or login.user == USERS[role]):
            raise wire.Violation("Authorization Violation")
        return role

    async def _serve_guest(self, role: Role, host: str, connection: Connection) -> None:
        login = USERS[Role.ADMIN], password(self._config.token)
        link = Link(*login, lambda _, reason: connection.send(wire.error(reason)))
        guest = Guest(role, connection, link, self._appends)
        with self._parties.joined(role, host, guest) as party:
            await link.open(self._server)
            try:
                await guest.serve(party)
            finally:
                link.abort()


async def _run(config: ProxyConfig) -> None:
    crash_on_failed_callbacks()
    await Proxy(config).run()


def main() -> None:
    """Run the proxy that the file named on the command line describes."""
    config = read_config(ProxyConfig)
    keep_freed_memory()  # every record batch passes through, and would be given new pages each time
    log_as_json(config.node, "proxy")
    uvloop.run(_run(config))
