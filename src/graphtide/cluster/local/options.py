"""What an operator may choose about a cluster, and the configuration that follows from it."""

from collections.abc import Iterable
from dataclasses import dataclass, fields, replace
from pathlib import Path
from typing import Any

from graphtide.cluster.config import ClusterConfig, ClusterShape, Node, Placement
from graphtide.cluster.settings import GATEWAY
from graphtide.gateway.config import Certificate
from graphtide.metadata.storage import Bucket
from graphtide.metadata.stores import FEW_WORKERS
from graphtide.metadata.topology import MAX_MODEL_BYTES
from graphtide.protocol.errors import ClusterError, InvalidInput
from graphtide.protocol.partition import Partitioner
from graphtide.protocol.removals import RemovalOrder
from graphtide.protocol.schema import ClockMode
from graphtide.system.certificates import new_admin_token
from graphtide.system.tls import is_encrypted


@dataclass(frozen=True, kw_only=True)
class ClusterOptions:
    """None means the default for a new cluster, and whatever it already has for an existing one."""

    workers: int | None = None  # of each replica
    cores: int | None = None  # of each worker; by default, the workers divide the machine
    replicas: int | None = None
    spares: int | None = None
    relays: int | None = None
    gateway_cores: int | None = None  # 1 by default, since the workers have the machine
    model: Path | None = None  # by default, the stand-in
    graph: Path | None = None  # by default, an empty graph
    loaders: int | None = None  # instead of `graph`: how many machines each load a part of it
    unchecked: bool | None = None  # load a backup or a saved graph even if it may not be whole
    feature_limit: float | None = None
    clock: ClockMode | None = None
    text_ids: bool | None = None
    removals: RemovalOrder | None = None  # for a graph that an earlier release left in doubt
    bucket: Bucket | None = None
    snapshot_interval_s: float | None = None
    memory_limit_bytes: int | None = None  # of each worker
    cpus: tuple[int, ...] | None = None
    watchdog: bool | None = None
    compact: bool | None = None  # whether each log node's programs share one process
    placements: dict[str, Placement] | None = None  # by node name; by default, loopback
    ray: str | None = None  # the address of a Ray cluster to run on
    tls: bool | None = None
    plaintext: bool | None = None  # whether it may go without TLS, though it is not on loopback
    certificate: Certificate | None = None  # for the gateway to show
    partitioner: Partitioner | None = None  # for repeatable runs; by default, a secret one

    @classmethod
    def of(
        cls, config: ClusterConfig, model: Path | None, graph: Path | None, loaders: int | None
    ) -> "ClusterOptions":
        """The options that an existing cluster was made with."""
        return cls(
            **{name: getattr(config.shape, name) for name in _SHAPE},
            **{name: getattr(config, name) for name in _SETTINGS},
            gateway_cores=config.gateway.cores,
            tls=is_encrypted(config.token),
            model=model,
            graph=graph,
            loaders=loaders,
            placements={
                node.name: node.placement for node in config.nodes if node.placement != Placement()
            },
        )

    @property
    def shape(self) -> ClusterShape:
        return ClusterShape(**self._chosen(_COUNTS), cores=self.cores)

    @property
    def node_count(self) -> int:
        """How many nodes are given their ports in advance, counting the gateway."""
        return len(self.shape.names()) - (len(self.shape.assignments()) if self.ray else 0) + 1

    def over(self, earlier: "ClusterOptions") -> "ClusterOptions":
        """These options, with the earlier ones wherever these say nothing."""
        if self.graph or self.loaders:  # either says where the graph comes from
            earlier = replace(earlier, graph=None, loaders=None)
        chosen = self._chosen(_ALL)
        if self.bucket and earlier.bucket:  # --s3-option is an option of its own
            settings = self.bucket.options or earlier.bucket.options
            chosen["bucket"] = Bucket(self.bucket.url, settings)
        return replace(earlier, **chosen)

    def check_agrees_with(self, existing: "ClusterOptions") -> None:
        """All but the model, which only the log knows, and what `up` may change."""
        for name, value in self._chosen(_FIXED).items():
            has = getattr(existing, name)
            if isinstance(has, Bucket) and value == Bucket(has.url):  # without its --s3-option
                continue
            if _essence(name, value) != _essence(name, has):
                detail = (
                    f" ({'automatic' if has is None else has}, not {value})"
                    if name in _SHAPE
                    else ""
                )
                remedy = "`graphtide resize`" if name in _RESIZED else "a new folder"
                raise ClusterError(
                    f"this cluster has a different {name!r} option{detail}; "
                    f"leave the option out, or use {remedy}"
                )

    def lay_out(self, ports: Iterable[int]) -> ClusterConfig:
        """A new cluster with a new token, given the first port of each node."""
        shape, placements, free = self.shape, self.placements or {}, iter(ports)
        names = [*shape.names(), GATEWAY]
        if unknown := placements.keys() - set(names):
            raise ClusterError(f"there is no node {min(unknown)!r} to place")
        place = dict.fromkeys(names, Placement()) | placements
        are_many = shape.workers > FEW_WORKERS
        return ClusterConfig(
            token=new_admin_token(is_encrypted=bool(self.tls), is_for_folder=True),
            shape=shape,
            log_nodes=[Node(name, place[name], next(free)) for name in shape.log_names()],
            worker_nodes=[
                Node(
                    name,
                    place[name],
                    next(free),
                    assignment,
                    bool(assignment) and are_many,
                    shape.cores,
                )
                for name, assignment in shape.assignments().items()
                if self.ray is None
            ],
            gateway=Node(GATEWAY, place[GATEWAY], next(free), cores=self.gateway_cores or 1),
            relay_nodes=[Node(name, place[name], next(free)) for name in shape.relay_names()],
            **self._chosen(_SETTINGS),
        )

    def _chosen(self, names: Iterable[str]) -> dict[str, Any]:
        return {name: value for name in names if (value := getattr(self, name)) is not None}


_ALL = [field.name for field in fields(ClusterOptions)]
_CHANGEABLE = ["model", "certificate", "gateway_cores", "memory_limit_bytes", "plaintext"]
_FIXED = [name for name in _ALL if name not in (*_CHANGEABLE, "unchecked", "removals", "text_ids")]
_RESIZED = ["workers", "cores", "replicas"]
_COUNTS = ["workers", "replicas", "spares", "relays"]
_SHAPE = [*_COUNTS, "cores"]
_SETTINGS = [
    "feature_limit",
    "clock",
    "text_ids",
    "bucket",
    "snapshot_interval_s",
    "memory_limit_bytes",
    "cpus",
    "watchdog",
    "compact",
    "ray",
    "plaintext",
    "certificate",
    "partitioner",
]


def read_model_file(path: Path) -> bytes:
    try:
        if (size_bytes := path.stat().st_size) > MAX_MODEL_BYTES:
            raise InvalidInput(
                f"the model {path} has {size_bytes:,} bytes, and a cluster takes at most "
                f"{MAX_MODEL_BYTES:,}"
            )
        return path.read_bytes()
    except OSError as error:
        raise ClusterError(f"cannot read the model {path}: {error.strerror}") from error


def _essence(name: str, value: Any) -> object:
    """What counts when two values of an option are compared."""
    if name == "placements":
        return {node: placement for node, placement in value.items() if placement != Placement()}
    return value.resolve() if isinstance(value, Path) else value
