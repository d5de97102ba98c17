"""What a gateway process is told when it starts."""

import msgspec

DEFAULT_PORT = 7480


class Certificate(msgspec.Struct, frozen=True):
    """The absolute paths of PEM files, which may be one. They are read again when changed."""

    chain_file: str
    key_file: str


class GatewayConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The JSON file given to `python -m graphtide.gateway.server`."""

    node: str
    log_urls: list[str]
    token: str
    host: str
    port: int
    cores: int = 1  # it runs a process for each
    certificate: Certificate | None = None  # by default the cluster's own, if it encrypts
