"""What answers at a log node's ports for admins and for routes, in place of its NATS server.

The server accepts callers without any bound, and fails once it cannot open a file. So it listens
only on loopback, and a caller is joined to it once its login has shown the admin token. Until then
it is one of a listener's strangers, whatever it has sent. From then on only its two ends hang up.
The login is inside any TLS, so a forwarder decrypts, and encrypts again for the server.
"""

import hmac
import math
import ssl

from graphtide.log.config import ServerConfig
from graphtide.log.inner_hosts import inner_host
from graphtide.log.nats.client.link import LONGEST_HANDSHAKE_S, Endpoint
from graphtide.log.nats.proxy import wire
from graphtide.log.nats.proxy.connection import AcceptedConnection, ProxyConnection, attend
from graphtide.log.nats.server.settings import has_tls_routes, route_password, server_identity
from graphtide.protocol.tokens import password
from graphtide.system.certificates import with_authority
from graphtide.system.tls import identity_contexts, is_encrypted


class Forwarder:
    """Joins to `server` the callers who log in with `secret`, and up to `max_joined` of them."""

    def __init__(
        self, server: Endpoint, secret: str, tls: ssl.SSLContext | None, max_joined: float
    ) -> None:
        self._server, self._secret, self._tls = server, secret.encode(), tls
        self._places = max_joined

    async def attend(self, caller: AcceptedConnection) -> None:
        """Serve one connection to its end."""
        await attend(caller, self._tls, self._converse)

    async def _converse(self, caller: AcceptedConnection, connection: ProxyConnection) -> None:
        line = await connection.read_line()
        if not hmac.compare_digest(wire.parse_login(line).password.encode(), self._secret):
            raise wire.Violation("Authorization Violation")
        caller.release()
        if not self._places:
            return  # an admin then stays with the proxy
        self._places -= 1
        try:
            await connection.splice(line, self._server, LONGEST_HANDSHAKE_S)
        finally:
            self._places += 1


def forwarders(config: ServerConfig, max_admins: int) -> dict[int, Forwarder]:
    """By port. Routes have their own, so no crowd of admins can keep them out."""
    token, host = config.token, inner_host(config.host)
    secure = identity_contexts(with_authority(token), server_identity(config))
    of_admins = secure if is_encrypted(token) else (None, None)
    of_routes = secure if has_tls_routes(config) else (None, None)
    ports = [
        (config.port, password(token), max_admins, of_admins),
        (config.route_port, route_password(token), math.inf, of_routes),
    ]
    return {
        port: Forwarder(Endpoint(host, port, dialling), secret, accepting, most)
        for port, secret, most, (accepting, dialling) in ports
    }
