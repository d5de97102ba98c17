"""The log as readers and writers reach it: a proxy that speaks as a NATS server.

nats-server cannot be trusted with a guest's bytes, so a guest has no login there. An admin is told
the server's own port, and is passed through if it stays. The proxy keeps nothing that matters: a
client has a link to each node's, and leaves a dead one as it would a dead server.
"""

import asyncio
import secrets
from collections.abc import Awaitable

from graphtide.log.connection import SYSTEM_USER, USERS, Log, endpoint_of
from graphtide.log.inner_hosts import inner_host
from graphtide.log.nats.client.link import HANDSHAKE_S, Link
from graphtide.log.nats.proxy import wire
from graphtide.log.nats.proxy.appends import Appends
from graphtide.log.nats.proxy.connection import AcceptedConnection, ProxyConnection, attend
from graphtide.log.nats.proxy.guest import Guest
from graphtide.log.nats.proxy.parties import Parties
from graphtide.protocol.access import Address, host_and_port
from graphtide.protocol.errors import AnotherCluster
from graphtide.protocol.schema import Schema
from graphtide.protocol.tokens import Role, password, role_granted, token_fingerprint
from graphtide.system.tls import server_context

_SHEDDING_INTERVAL_S = 0.05


class _Admin:
    """One that is passed through. It takes two descriptors, as a guest does."""

    held_bytes = 0  # nothing is read from either end while the other is behind

    def __init__(self, stay: asyncio.Timeout) -> None:
        self._stay = stay

    def drop(self) -> None:
        if not self._stay.expired():
            self._stay.reschedule(0)


class Proxy:
    """Whoever listens on `address` sends each caller `greeting`, and gives it to `attend`."""

    def __init__(
        self, node: str, token: str, address: Address, server_port: int, max_clients: int
    ) -> None:
        host, port = address
        server_url = host_and_port(inner_host(host), server_port)
        self.log = Log([server_url], token)
        self._token = token
        self._server = endpoint_of(server_url, token)
        self._appends = Appends(self.log)
        self._tls = server_context(token)
        self._parties = Parties(max_clients)
        greeter = wire.Greeter(secrets.token_hex(8), token_fingerprint(token))
        self._info = wire.info(node, port, server_port, greeter)
        self.greeting = b"" if self._tls else self._info

    async def run(self, schema: Awaitable[Schema | None]) -> None:
        """Take batches once their schema is known, and none if that is None.

        Raises `AnotherCluster`, whose batches it would judge by the wrong schema.
        """
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._appends.run(schema))
            while not self.log.is_replaced.is_set():
                await asyncio.sleep(_SHEDDING_INTERVAL_S)
                self._parties.shed()
            raise AnotherCluster

    async def attend(self, caller: AcceptedConnection) -> None:
        """Serve one connection to its end."""
        await attend(caller, self._tls, self._converse)

    async def _converse(self, caller: AcceptedConnection, connection: ProxyConnection) -> None:
        if self._tls:
            connection.send(self._info)
        line = await connection.read_line()
        role = self._role_of(wire.parse_login(line))
        caller.release()  # `Parties` bounds those who have logged in
        if role is Role.ADMIN:
            await self._pass_through(line, caller.host, connection)
        else:
            await self._serve_guest(role, caller.host, connection)

    def _role_of(self, login: wire.Login) -> Role:
        role = role_granted(login.password, self._token)
        is_system = role is Role.ADMIN and login.user == SYSTEM_USER
        if role is None or not (is_system or login.user == USERS[role]):
            raise wire.Violation("Authorization Violation")
        return role

    async def _pass_through(self, login: bytes, host: str, connection: ProxyConnection) -> None:
        async with asyncio.timeout(None) as stay:
            with self._parties.joined(Role.ADMIN, host, _Admin(stay)):
                await connection.splice(login, self._server, HANDSHAKE_S)

    async def _serve_guest(self, role: Role, host: str, connection: ProxyConnection) -> None:
        login = USERS[Role.ADMIN], password(self._token)
        link = Link(*login, lambda _, reason: connection.send(wire.error(reason)))
        guest = Guest(role, connection, link, self._appends)
        with self._parties.joined(role, host, guest) as party:
            await link.open(self._server)
            try:
                await guest.serve(party)
            finally:
                link.abort()
