"""Choosing ports for a cluster that shares its machine with others.

A port must still be free when its node restarts, perhaps days later. So ports come from below the
range that the kernel gives to outgoing connections, and each is reserved by a symbolic link to its
cluster's configuration. A reservation lapses when that file is removed, or when its node is.
"""

import itertools
import os
import random
import socket
import tempfile
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from graphtide.cluster.settings import PORTS_PER_NODE
from graphtide.protocol.errors import ClusterError
from graphtide.system.locks import exclusive

# The first of each block. They start above the well-known ports of databases and web servers.
PORTS = range(10_000, 16_384, PORTS_PER_NODE)
PORTS_BESIDE_RAY = range(7_400, 8_000, PORTS_PER_NODE)  # Ray gives the others to its own workers


def reservations_folder() -> Path:
    """Clusters avoid each other's ports only if they have this in common."""
    folder = Path(tempfile.gettempdir()) / f"graphtide-ports-{os.getuid()}"
    folder.mkdir(mode=0o700, exist_ok=True)
    return folder


@contextmanager
def reserve_ports(owner: Path, count: int, among: Sequence[int] = PORTS) -> Iterator[list[int]]:
    """Reserve blocks of `PORTS_PER_NODE` free ports, and yield the first port of each.

    They stay reserved for as long as the file `owner`, which the caller must create, exists.
    """
    reservations = reservations_folder()
    with exclusive(reservations / "lock"):
        ports: list[int] = []
        for port in random.SystemRandom().sample(among, len(among)):
            link = reservations / str(port)
            if not link.exists() and all(map(_is_free, _block(port))):
                link.unlink(missing_ok=True)
                link.symlink_to(owner)
                ports.append(port)
            if len(ports) == count:
                yield ports
                return
    raise ClusterError(f"no ports are left; delete the old clusters listed in {reservations}")


def keep_ports(owner: Path, kept: Collection[int]) -> None:
    """Give up all the owner's blocks but these. Renew any that has lapsed, as after a move."""
    reservations = reservations_folder()
    with exclusive(reservations / "lock"):
        for link in reservations.iterdir():
            if link.is_symlink() and link.readlink() == owner and int(link.name) not in kept:
                link.unlink()
        for port in kept:
            if not (link := reservations / str(port)).exists():
                link.unlink(missing_ok=True)
                link.symlink_to(owner)


def check_free(first_ports: Iterable[int]) -> None:
    """Raise if something, such as a copy of the cluster, listens on a stopped cluster's port."""
    for port in itertools.chain.from_iterable(map(_block, first_ports)):
        if not _is_free(port):
            raise ClusterError(f"another program is using this cluster's port {port}")


def _block(first_port: int) -> range:
    return range(first_port, first_port + PORTS_PER_NODE)


def _is_free(port: int) -> bool:
    has_ipv6 = socket.has_dualstack_ipv6()
    with socket.socket(socket.AF_INET6 if has_ipv6 else socket.AF_INET) as probe:
        if has_ipv6:  # so that it tries both families
            probe.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind(("", port))
        except OSError:
            return False
        return True
