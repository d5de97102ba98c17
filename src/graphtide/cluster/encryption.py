"""A cluster encrypts whatever leaves a machine, unless its operator says otherwise."""

from collections.abc import Iterable

from graphtide.protocol.access import is_loopback
from graphtide.protocol.errors import ClusterError
from graphtide.system.tls import is_encrypted


def require_encryption(token: str, hosts: Iterable[str], remedy: str) -> None:
    """Raise if the token would cross a network as it is, on its way to or from these hosts."""
    exposed = [host for host in hosts if not is_loopback(host)]
    if exposed and not is_encrypted(token):
        raise ClusterError(
            f"{exposed[0]} is not a loopback address, and this cluster has no TLS, so its admin "
            f"token and its data would cross the network unencrypted. {remedy} Or, if you trust "
            "the network, say --plaintext"
        )
