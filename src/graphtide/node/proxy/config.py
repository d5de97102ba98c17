"""The configuration of a proxy process."""

import msgspec


class ProxyConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What `python -m graphtide.node.proxy CONFIG.json` reads."""

    node: str
    token: str
    host: str = "127.0.0.1"
    port: int
    server_port: int  # of the node's own NATS server
