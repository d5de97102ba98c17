"""The configuration of a proxy process."""

import msgspec


class ProxyConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What `python -m graphtide.node.proxy CONFIG.json` reads. It has one of the last two."""

    node: str
    token: str
    host: str = "127.0.0.1"
    port: int = 0  # 0: any free port
    server_port: int = 0  # of the node's own NATS server
    log_urls: tuple[str, ...] = ()  # of servers that someone else runs

    @property
    def server_urls(self) -> tuple[str, ...]:
        return self.log_urls or (f"{self.host}:{self.server_port}",)
