"""The configuration of a log node's server."""

import msgspec

from graphtide.protocol.access import Address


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
    record_life_s: float = 300.0  # of a shutdown record. All log nodes must have the same.
