"""The configuration of a store process."""

import msgspec

from graphtide.log.health import LEFT_FOR_LOG_BYTES


class StoreConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What `python -m graphtide.node.store CONFIG.json` reads."""

    node: str  # unique in the cluster, and the same across restarts
    log_urls: tuple[str, ...]
    token: str
    folder: str  # made if it is missing; holds nothing but snapshots
    host: str = "127.0.0.1"
    machine: str = ""  # a name that it shares with the stores that would be lost with it
    port: int = 0  # 0: any free port, which is then advertised in the registry
    is_beside_log: bool = True  # and not beside a worker
    server_url: str | None = None  # of its own node's log server, if that runs one
    lost_after_s: float = 30.0  # of failing to keep a copy, before another store takes its place
    reserve_bytes: int = LEFT_FOR_LOG_BYTES  # of the disk, that snapshots leave free
    scrub_bytes_per_s: int = 4 << 20  # and in proportion faster for a copy of over 8 GiB
