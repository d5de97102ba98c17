"""What one node is told when it starts. All else it learns from the log.

Nothing here names a worker other than the node itself, so one set of settings serves a whole fleet.
A node listens on at most `PORTS_PER_NODE` ports, which follow each other.
"""

from dataclasses import dataclass
from enum import StrEnum

from graphtide.gateway.config import Certificate
from graphtide.log.connection import address_of
from graphtide.protocol.access import Access, Address
from graphtide.protocol.errors import ClusterError

LOOPBACK = "127.0.0.1"
LOG_NODES = 3
LOG_NAMES = tuple(f"log-{index}" for index in range(LOG_NODES))
GATEWAY = "gateway"  # the name of the one that `up` starts

PORTS_PER_NODE = 4
ROUTE_OFFSET = 1  # from a log node's port for clients
STORE_OFFSET = 2  # from any node's first port
SERVER_OFFSET = 3  # likewise, to the NATS server behind a log node's proxy
EXCHANGE_OFFSET = 1  # from a worker's port for reads


class NodeRole(StrEnum):
    """What a node runs, besides a store."""

    LOG = "log"  # a NATS server, a proxy and a sequencer
    WORKER = "worker"
    RELAY = "relay"  # merges the reads of many clients, and has no store
    GATEWAY = "gateway"  # serves HTTP, and has no store


@dataclass(frozen=True, kw_only=True)
class NodeSettings:
    role: NodeRole
    name: str  # unique in the cluster, and the same across restarts
    access: Access
    host: str = LOOPBACK  # bound, and advertised
    machine: str = ""  # that it shares with other nodes, where their kernels would not show it
    port: int = 0  # the first of its ports; a worker may leave the choice to the kernel
    cores: int = 1  # that a worker or a gateway uses
    assignment: tuple[int, int] | None = None  # a worker's first (replica, partition)
    replica: int | None = None  # the only one in which a worker without an assignment may take one
    is_spare: bool = False  # every assignment is meant for some other node
    goes_with_its_replicas: bool = False  # it is deleted once `assignment`'s replica has gone
    lost_nodes: tuple[str, ...] = ()  # workers that were given up on before this one started
    relays: int = 1  # how many processes a relay node runs
    has_store: bool = True
    is_store_only: bool = False  # a former worker's node, whose copies are still needed
    is_compact: bool = False  # a log node's programs share one process
    snapshot_interval_s: float | None = None  # by default, what suits where it runs
    memory_limit_bytes: int | None = None  # of a worker; by default, what it finds
    certificate: Certificate | None = None  # that a gateway shows, instead of the cluster's own

    def port_at(self, offset: int) -> int:
        return self.port and self.port + offset

    def other_log_nodes(self, offset: int) -> tuple[Address, ...]:
        others = [each for each in log_addresses(self.access) if each != (self.host, self.port)]
        return tuple((host, port + offset) for host, port in others)


def log_addresses(access: Access) -> list[Address]:
    return [address_of(url) for url in access.urls]


def find_log_node(access: Access, host: str) -> tuple[str, int]:
    """The name and port of the log node on `host`, which follow from its place in the log's list.

    Each copy of the log needs a host of its own, or losing one machine could lose the log.
    """
    hosts = [each for each, _ in log_addresses(access)]
    if len(set(hosts)) != LOG_NODES or len(hosts) != LOG_NODES:
        raise ClusterError(f"the log needs {LOG_NODES} different hosts, not {', '.join(hosts)}")
    if host not in hosts:
        raise ClusterError(f"a log node's --host must be one of {', '.join(hosts)}, not {host}")
    index = hosts.index(host)
    return LOG_NAMES[index], log_addresses(access)[index][1]
