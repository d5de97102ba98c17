"""The configuration of a log node's server."""

from typing import NamedTuple

import msgspec

from graphtide.protocol.access import Address

INNER_HOST = "127.0.0.1"


class InnerPorts(NamedTuple):
    """Where the server itself listens, on `INNER_HOST`. Its node forwards the configured ports."""

    clients: int
    routes: int


class ServerConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What `python -m graphtide.node.logserver CONFIG.json` reads."""

    node: str  # unique in the cluster, and the same across restarts
    token: str
    folder: str  # made if it is missing; holds nothing but this server's copy of the log
    snapshot_folder: str | None = None  # of the store that shares its disk, if one does
    host: str = "127.0.0.1"
    port: int  # for the admin: guests have no login here
    route_port: int  # for the other servers
    peers: tuple[Address, ...]  # host and route port of the other servers
    inner: InnerPorts = InnerPorts(0, 0)  # the process chooses them
