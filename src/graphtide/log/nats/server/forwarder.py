"""Whom a log node's forwarders join to its NATS server, at its ports for admins and for routes.

The server accepts callers without any bound, and fails once it cannot open a file. So it listens
only on loopback, and a caller is joined to it once its login has shown the admin token.
"""

import hmac
import math
from typing import NamedTuple

from graphtide.log.config import ServerConfig
from graphtide.log.inner_hosts import inner_host
from graphtide.log.nats.proxy import wire
from graphtide.log.nats.server.settings import has_tls_routes, route_password, server_identity
from graphtide.protocol.access import Address
from graphtide.protocol.tokens import password
from graphtide.system.certificates import with_authority
from graphtide.system.tls import is_encrypted


class ForwardedPort(NamedTuple):
    """The callers who log in with `secret` may be joined to `server`, up to `max_joined`."""

    server: Address  # whose port is also the forwarder's
    secret: str
    max_joined: float
    authority: str  # a token with its certificate
    identity: bytes  # to show to callers and to the server, or nothing if they use no TLS

    def has_login(self, received: bytes) -> bool:
        """Whether a caller has sent enough for `refusal`."""
        return wire.END in received or len(received) > wire.MAX_LINE_BYTES

    def refusal(self, received: bytes) -> bytes:
        """What to tell a caller that began with these bytes. Nothing if it may be joined."""
        line, is_whole, _ = received[: wire.MAX_LINE_BYTES].partition(wire.END)
        if not is_whole:
            return wire.error("Maximum Control Line Exceeded")
        try:
            shown = wire.parse_login(line).password
        except wire.Violation as violation:
            return wire.error(str(violation))
        is_right = hmac.compare_digest(shown.encode(), self.secret.encode())
        return b"" if is_right else wire.error("Authorization Violation")


def forwarded_ports(config: ServerConfig, max_admins: int) -> list[ForwardedPort]:
    """Routes have their own, so no crowd of admins can keep them out."""
    token, host, identity = config.token, inner_host(config.host), server_identity(config)
    ports = [
        (config.port, password(token), max_admins, is_encrypted(token)),
        (config.route_port, route_password(token), math.inf, has_tls_routes(config)),
    ]
    return [
        ForwardedPort((host, port), secret, most, with_authority(token), identity * has_tls)
        for port, secret, most, has_tls in ports
    ]
