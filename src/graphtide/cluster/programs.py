"""Which programs a node runs, and the configuration that each is given."""

import math
import sys
from collections.abc import Collection
from pathlib import Path

import msgspec

from graphtide.cluster.layout import RunFolder
from graphtide.cluster.settings import (
    EXCHANGE_OFFSET,
    ROUTE_OFFSET,
    SERVER_OFFSET,
    STORE_OFFSET,
    NodeRole,
    NodeSettings,
)
from graphtide.cluster.supervisor import SupervisorPlan
from graphtide.gateway.config import DEFAULT_PORT, GatewayConfig
from graphtide.log.config import ServerConfig
from graphtide.log.inner_hosts import inner_host
from graphtide.metadata.membership import Assignment
from graphtide.node.proxy.config import ProxyConfig
from graphtide.node.relay.config import RelayConfig
from graphtide.node.sequencer.config import (
    SPARSE_AUDIT_INTERVAL_S,
    SPARSE_AUDIT_STRIPES,
    SequencerConfig,
)
from graphtide.node.store.config import StoreConfig
from graphtide.node.worker.config import WorkerConfig
from graphtide.protocol.access import host_and_port, is_loopback
from graphtide.system.files import write_private

LONGEST_TRIM_INTERVAL_S = 5.0

_SNAPSHOTS = "snapshots"
_SNAPSHOT_CACHE = "snapshot-cache"
_COMPACTED = ("logserver", "sequencer", "store")  # in the order that `node.compact` takes them
_MODULES = {"gateway": "graphtide.gateway.server"}  # of the programs that are not in `node`


def prepare(
    node: NodeSettings, run: RunFolder, data: Path, cpus: Collection[int] = ()
) -> list[str]:
    """Write a node's files into its run folder, and return the command of its supervisor."""
    run.create()
    commands = {}
    for program, config in _programs(node, data).items():
        path = run.path / f"{program}.json"
        write_private(path, msgspec.json.encode(config))
        kind = program.partition("-")[0]  # several of one kind are numbered
        module = _MODULES.get(kind, f"graphtide.node.{kind}")
        commands[program] = [sys.executable, "-m", module, str(path)]
    if node.is_compact and commands.keys() >= set(_COMPACTED):
        paths = [commands.pop(program)[-1] for program in _COMPACTED]
        commands["compact"] = [sys.executable, "-m", "graphtide.node.compact", *paths]
    return supervised(node.name, run, data, commands, cpus)


def supervised(
    name: str,
    run: RunFolder,
    data: Path,
    commands: dict[str, list[str]],
    cpus: Collection[int] = (),
) -> list[str]:
    """Write the plan of a supervisor that keeps these commands running, and return its own."""
    run.create()
    write_private(
        run.plan, msgspec.json.encode(SupervisorPlan(name, str(data), commands, sorted(cpus)))
    )
    return [sys.executable, "-m", "graphtide.cluster.supervisor", str(run.path)]


def _programs(node: NodeSettings, data: Path) -> dict[str, msgspec.Struct]:
    if node.role is NodeRole.GATEWAY:
        return {"gateway": _gateway(node)}
    if node.role is NodeRole.RELAY:
        return {f"relay-{number}": _relay(node, number) for number in range(node.relays)}
    if node.is_store_only:
        return {"store": _store(node, data)}
    programs: dict[str, msgspec.Struct] = {}
    if node.role is NodeRole.WORKER:
        programs["worker"] = _worker(node, data)
    else:
        programs["sequencer"] = _sequencer(node)
        programs["proxy"] = _proxy(node)
        programs["logserver"] = _log_server(node, data)
    if node.has_store:
        programs["store"] = _store(node, data)
    return programs


def _gateway(node: NodeSettings) -> GatewayConfig:
    return GatewayConfig(
        node=node.name,
        log_urls=node.access.urls,
        token=node.access.token,
        host=node.host,
        port=node.port or DEFAULT_PORT,
        cores=node.cores,
        certificate=node.certificate,
    )


def _log_server(node: NodeSettings, data: Path) -> ServerConfig:
    return ServerConfig(
        node=node.name,
        token=node.access.token,
        folder=str(data / "log"),
        snapshot_folder=str(data / _SNAPSHOTS) if node.has_store else None,
        host=node.host,
        port=node.port_at(SERVER_OFFSET),
        route_port=node.port_at(ROUTE_OFFSET),
        peers=node.other_log_nodes(ROUTE_OFFSET),
    )


def _proxy(node: NodeSettings) -> ProxyConfig:
    return ProxyConfig(
        node=node.name,
        token=node.access.token,
        host=node.host,
        port=node.port,
        server_port=node.port_at(SERVER_OFFSET),
    )


def _sequencer(node: NodeSettings) -> SequencerConfig:
    config = SequencerConfig(
        node=node.name,
        log_urls=tuple(node.access.urls),
        token=node.access.token,
        trim_interval_s=min(node.snapshot_interval_s or math.inf, LONGEST_TRIM_INTERVAL_S),
    )
    if is_loopback(node.host):
        return config
    return msgspec.structs.replace(
        config, audit_interval_s=SPARSE_AUDIT_INTERVAL_S, audit_stripes=SPARSE_AUDIT_STRIPES
    )


def _store(node: NodeSettings, data: Path) -> StoreConfig:
    has_server = node.role is NodeRole.LOG
    server_url = host_and_port(inner_host(node.host), node.port_at(SERVER_OFFSET))
    return StoreConfig(
        node=node.name,
        log_urls=tuple(node.access.urls),
        token=node.access.token,
        folder=str(data / _SNAPSHOTS),
        host=node.host,
        machine=node.machine,
        port=node.port_at(STORE_OFFSET),
        is_beside_log=has_server,
        server_url=server_url if has_server else None,
    )


def _relay(node: NodeSettings, number: int) -> RelayConfig:
    return RelayConfig(
        node=node.name,
        number=number,
        log_urls=tuple(node.access.urls),
        token=node.access.token,
        host=node.host,
        port=node.port_at(number),
    )


def _worker(node: NodeSettings, data: Path) -> WorkerConfig:
    return WorkerConfig(
        node=node.name,
        log_urls=node.access.urls,
        token=node.access.token,
        cores=node.cores,
        assignment=Assignment(*node.assignment) if node.assignment else None,
        replica=node.replica,
        is_spare=node.is_spare,
        goes_with_its_replicas=node.goes_with_its_replicas,
        lost_nodes=node.lost_nodes,
        host=node.host,
        read_port=node.port,
        exchange_port=node.port_at(EXCHANGE_OFFSET),
        snapshot_interval_s=node.snapshot_interval_s,
        store_folder=str(data / _SNAPSHOTS) if node.has_store else None,
        cache_folder=str(data / _SNAPSHOT_CACHE),
        memory_limit_bytes=node.memory_limit_bytes,
    )
