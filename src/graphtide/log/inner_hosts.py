"""The loopback address at which a log node's NATS server listens, behind its forwarders.

It follows from the node's host, and the ports are the node's own, so nobody has to be told it.
"""

import hashlib

_DEFAULT_HOST = "127.0.0.1"


def inner_host(host: str) -> str:
    """Nodes that share a machine and their ports have different hosts, and so differ in this."""
    if host == "0.0.0.0":  # its forwarders take their ports at every IPv4 address
        return "::1"
    first, second, third, *_ = hashlib.sha256(host.encode()).digest()
    return f"127.{128 + first % 127}.{second}.{third}"


def dialled_host(host: str) -> str:
    """At which others reach a node's server. A cluster on one machine saves the forwarding."""
    return inner_host(host) if host == _DEFAULT_HOST else host
