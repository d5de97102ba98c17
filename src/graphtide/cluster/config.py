"""What a cluster that `up` starts is made of: its nodes, where they listen, and their token.

Only new replicas, tokens, certificates or memory limits change it, and the first `up` of a copy.
It holds credentials, so only its owner can read it.
"""

import hashlib
from pathlib import Path

import msgspec

from graphtide.cluster.encryption import require_encryption
from graphtide.cluster.settings import LOG_NAMES, LOOPBACK, NodeRole, NodeSettings
from graphtide.gateway.config import Certificate
from graphtide.metadata.storage import Bucket
from graphtide.protocol.access import Access, host_and_port
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.formats import (
    FOLDER_FORMAT,
    OLDEST_FOLDER_FORMAT,
    format_of,
    require_format,
)
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.schema import DEFAULT_FEATURE_LIMIT, ClockMode
from graphtide.system.files import write_private
from graphtide.system.tls import is_encrypted


class Placement(msgspec.Struct, frozen=True):
    """Where a node runs: its address, and a command to run it under, such as `ip netns exec a`."""

    host: str = LOOPBACK
    prefix: tuple[str, ...] = ()


class Node(msgspec.Struct, frozen=True):
    """`assignment` is a worker's first (replica, partition). Other nodes have none."""

    name: str
    placement: Placement
    port: int  # the first of its ports
    assignment: tuple[int, int] | None = msgspec.field(default=None, name="seat")
    has_store: bool = True  # unless there is a bucket
    cores: int | None = 1  # as in `ClusterShape`; a spare has those of the newest workers
    first_replica: int = 0  # of the replicas that were added together with its own


class ClusterShape(msgspec.Struct, frozen=True):
    """How many workers each replica has, and how many replicas, spares and relays there are."""

    workers: int = 1
    replicas: int = 1
    spares: int = 0
    relays: int = 0
    cores: int | None = 1  # of each worker; None divides the machine. Old folders do not say.

    def __post_init__(self) -> None:
        if self.workers < 1 or self.replicas < 1 or min(self.spares, self.relays) < 0:
            raise ClusterError("a cluster needs at least one worker and one replica")
        if self.cores is not None and self.cores < 1:
            raise ClusterError("a worker needs at least one core")

    def log_names(self) -> list[str]:
        return list(LOG_NAMES)

    def assignments(self) -> dict[str, tuple[int, int] | None]:
        """The name of each worker node and spare, with its first (replica, partition)."""
        assigned = range(self.workers * self.replicas)
        return {
            **{f"worker-{index}": divmod(index, self.workers) for index in assigned},
            **{f"spare-{index}": None for index in range(self.spares)},
        }

    def relay_names(self) -> list[str]:
        return [f"relay-{index}" for index in range(self.relays)]

    def names(self) -> list[str]:
        return [*self.log_names(), *self.assignments(), *self.relay_names()]


class ClusterConfig(msgspec.Struct, frozen=True):
    token: str
    shape: ClusterShape
    log_nodes: list[Node]
    worker_nodes: list[Node]  # none on Ray, where the placer chooses them
    gateway: Node
    relay_nodes: list[Node] = []
    feature_limit: float = DEFAULT_FEATURE_LIMIT
    bucket: Bucket | None = None  # for snapshots, instead of the nodes' stores
    snapshot_interval_s: float | None = None
    memory_limit_bytes: int | None = None  # of each worker
    cpus: tuple[int, ...] | None = None  # that every server process is pinned to
    watchdog: bool = msgspec.field(default=True, name="keeper")
    ray: str | None = None  # the address of the Ray cluster that the nodes run on, if any
    certificate: Certificate | None = None  # the operator's own, for the gateway
    partitioner: Partitioner | None = None  # if one was asked for. The log has the one in use
    # A bare `up` sets this, for six fewer processes. It is otherwise off because snapshots and
    # commits then share an interpreter lock; what that costs in speed was not measured. It is for
    # trying Graphtide out. See journal/fitting-in.md.
    compact: bool = False  # each log node's programs share one process
    plaintext: bool = False  # the operator has allowed it to go without TLS off loopback
    first_name: str | None = None  # keeps `name` when the token changes
    fitted: int = 0  # the `progress` of the topology that its worker nodes are for
    clock: ClockMode = "real"
    text_ids: bool = False  # whether `up` was told so. A model or a graph may say it too
    format: int = FOLDER_FORMAT

    @property
    def name(self) -> str:
        """Tells this cluster from any other, for good. On Ray, nodes keep their data under it."""
        digest = hashlib.sha512(self.token.encode()).hexdigest()
        return self.first_name or f"graphtide-{digest[:12]}"

    @property
    def nodes(self) -> list[Node]:
        return [*self.log_nodes, *self.worker_nodes, *self.relay_nodes, self.gateway]

    @property
    def names(self) -> list[str]:
        return [node.name for node in self.nodes]

    @property
    def ports(self) -> set[int]:
        """The first of each node's."""
        return {node.port for node in self.nodes}

    @property
    def urls(self) -> list[str]:
        """Where clients and nodes find the log."""
        return [
            f"nats://{host_and_port(node.placement.host, node.port)}" for node in self.log_nodes
        ]

    @property
    def gateway_url(self) -> str:
        scheme = "https" if self.certificate or is_encrypted(self.token) else "http"
        return f"{scheme}://{host_and_port(self.gateway.placement.host, self.gateway.port)}"

    @property
    def access(self) -> Access:
        return Access(urls=self.urls, token=self.token)

    def require_tls(self) -> None:
        """Raise if its traffic would cross a network unencrypted, and that was not allowed."""
        has_own = self.gateway if self.certificate else None
        if not self.plaintext:
            require_encryption(
                self.token,
                (node.placement.host for node in self.nodes if node is not has_own),
                "Give a new cluster --tls, and an existing one `graphtide rotate-tokens --tls`.",
            )

    def with_new_token(self, *, adds_tls: bool = False) -> "ClusterConfig":
        from graphtide.system.certificates import new_admin_token

        token = new_admin_token(adds_tls or is_encrypted(self.token), is_for_folder=True)
        return msgspec.structs.replace(self, token=token, first_name=self.name)

    def settings_of(self, node: Node, cores: int = 1) -> NodeSettings:
        return NodeSettings(
            role=self._role_of(node),
            name=node.name,
            access=self.access,
            host=node.placement.host,
            port=node.port,
            cores=cores,
            assignment=node.assignment,
            is_spare=node.assignment is None,
            goes_with_its_replicas=node.assignment is not None and self.ray is None,
            has_store=self.bucket is None and node.has_store,
            is_compact=self.compact,
            snapshot_interval_s=self.snapshot_interval_s,
            memory_limit_bytes=self.memory_limit_bytes,
            certificate=self.certificate,
        )

    def _role_of(self, node: Node) -> NodeRole:
        if node == self.gateway:
            return NodeRole.GATEWAY
        if node in self.log_nodes:
            return NodeRole.LOG
        return NodeRole.RELAY if node in self.relay_nodes else NodeRole.WORKER

    def node(self, name: str) -> Node:
        for node in self.nodes:
            if node.name == name:
                return node
        raise ClusterError(f"there is no node {name!r}; the nodes are {', '.join(self.names)}")


def save_config(config: ClusterConfig, path: Path) -> None:
    write_private(path, msgspec.json.format(msgspec.json.encode(config)) + b"\n")


def load_config(path: Path) -> ClusterConfig:
    try:
        content = path.read_bytes()
        require_format(str(path), format_of(content), FOLDER_FORMAT, OLDEST_FOLDER_FORMAT)
        return msgspec.json.decode(content, type=ClusterConfig)
    except (FileNotFoundError, NotADirectoryError):
        raise ClusterError(f"there is no cluster here: {path} does not exist") from None
    except (OSError, msgspec.DecodeError) as error:
        raise ClusterError(f"cannot read {path}: {error}") from error
