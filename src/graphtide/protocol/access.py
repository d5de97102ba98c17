"""Where a process listens, and how a client finds a cluster from its folder or a gateway."""

import ipaddress
import re

import msgspec

ACCESS_FILE = "client.json"
LOG_PATH = "/v1/log"  # at which a gateway answers with a `LogLocation`

Address = tuple[str, int]  # host and port

_ADDRESS = re.compile(r"(?:\[([^\[\]]+)\]|([^:\[\]]+))(?::(\d{1,5}))?")


class Access(msgspec.Struct, frozen=True):
    """The contents of `ACCESS_FILE`, as JSON: where the log is, and the cluster's token."""

    urls: list[str]
    token: str


class LogLocation(msgspec.Struct, frozen=True):
    """Where a client that talks to the nodes itself begins."""

    log_urls: list[str]


def host_and_port(host: str, port: int) -> str:
    """As a URL has them, with an IPv6 address in brackets."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_address(text: str, default_port: int) -> Address | None:
    """The reverse of `host_and_port`, where the port may be left out. None for any other text."""
    found = _ADDRESS.fullmatch(text)
    return (found[1] or found[2], int(found[3] or default_port)) if found else None


def is_loopback(host: str) -> bool:
    """Whether only the machine itself can reach this host."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:  # a name
        return host == "localhost"
