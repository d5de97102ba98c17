"""A cluster that has its folder on this machine: starting, showing, resizing and stopping it.

Its nodes run here too, or else on Ray, and then only their placer and gateway run here.

Until its graph has been loaded, a cluster has acknowledged nothing, and `up` may begin it afresh.
From then on `up` only ever starts processes. Clients cannot find the cluster before that moment,
because the access file is written after it.
"""

import asyncio
import logging
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import msgspec

from graphtide.cluster import bootstrap, waiting
from graphtide.cluster.config import ClusterConfig, Node, load_config, save_config
from graphtide.cluster.copy_identity import separate_from_original
from graphtide.cluster.layout import PLACER, WATCHDOG, ClusterFolder
from graphtide.cluster.local import processes
from graphtide.cluster.local.copies import (
    Arrival,
    leave_original_its_address,
    require_separable,
    require_stopped_first,
)
from graphtide.cluster.local.nodes import LocalNodes, StartingNodes, remove_strays
from graphtide.cluster.local.options import ClusterOptions, read_model_file
from graphtide.cluster.local.ports import (
    PORTS,
    PORTS_BESIDE_RAY,
    check_free,
    keep_ports,
    reserve_ports,
)
from graphtide.cluster.ray import launch
from graphtide.cluster.ray.pool_file import load_pool
from graphtide.cluster.replacement import Wish, replace_replicas
from graphtide.cluster.settings import GATEWAY, LOOPBACK
from graphtide.cluster.status import ClusterStatus, NodeStatus, Roster, survey
from graphtide.gateway.config import Certificate
from graphtide.metadata.topology import STAND_IN_MODEL, Replica
from graphtide.protocol.access import ACCESS_FILE
from graphtide.protocol.errors import ClusterError
from graphtide.protocol.formats import FOLDER_FORMAT, NotUpgraded
from graphtide.protocol.removals import RemovalOrder
from graphtide.protocol.tokens import Role, narrow
from graphtide.system import tls
from graphtide.system.files import write_private
from graphtide.system.folder_identity import FolderIdentity, is_copy, new_stamp, refuse_copy
from graphtide.system.locks import exclusive, is_held, taking_turns
from graphtide.system.progress import Report, report_nothing

__all__ = [
    "Arrival",
    "ClusterOptions",
    "down",
    "is_untrained",
    "replace",
    "rotate_tokens",
    "running",
    "start_node",
    "status",
    "up",
]

DEFAULTS = ClusterOptions()

logger = logging.getLogger(__name__)


class Origin(FolderIdentity, frozen=True):
    """The graph that a cluster starts from, and the folder that it belongs in."""

    graph: str | None
    loaded: bool
    loaders: int | None = None


def up(
    path: Path | str,
    options: ClusterOptions = DEFAULTS,
    report: Report = report_nothing,
    timeout_s: float = 300,
    arrival: Arrival | None = None,
) -> None:
    """Start whatever is not running, and return once the cluster is healthy.

    A folder that was copied, or moved to another disk, is refused unless `arrival` says which.
    If that fails or is interrupted, whatever this call started is stopped again.
    A resize or rollout that `down` cut short is then undone, or finished if it had handed over.
    """
    folder = ClusterFolder.at(path) if arrival else _own_folder(path)
    try:
        folder.path.mkdir(mode=0o700, parents=True, exist_ok=True)
        with taking_turns(folder.lock, timeout_s):
            was_stopped = folder.stop_mark.exists()
            _up(folder, options, report, timeout_s, arrival)
        if was_stopped:
            _end_replacement(folder, report, timeout_s)
        config = load_config(folder.config_file)
        is_paused = any(processes.is_paused(folder.run(name)) for name in config.names)
        if (config.ray or _has_further_workers(config)) and not is_paused:
            bootstrap.await_candidates(config.access, waiting.StepWaiter(timeout_s, report))
    except OSError as error:
        raise ClusterError(f"cannot start a cluster in {folder.path}: {error}") from error


def status(path: Path | str) -> ClusterStatus:
    """What is running, and what it says of itself. Takes a few seconds at most."""
    folder = _own_folder(path)
    config = load_config(folder.config_file)
    found = survey(config.access, _roster(folder, config))
    settled = [*config.log_nodes, config.gateway] if config.ray else config.nodes
    hosts = {node.name: node.placement.host for node in settled}
    hosts |= {worker.name: worker.host for worker in load_pool(folder).workers}
    found.gateway_url = config.gateway_url
    found.nodes.append(NodeStatus(name=GATEWAY, roles=[GATEWAY]))
    found.nodes += [
        NodeStatus(name=name, roles=[WATCHDOG], host=LOOPBACK)
        for name in _names(config)
        if name in (WATCHDOG, PLACER)
    ]
    for node in found.nodes:
        node.host = hosts.get(node.name, node.host)
        if node.name in _names(config) or processes.is_running(folder.run(node.name)):
            _look_at_processes(node, folder)
    return found


def is_untrained(path: Path | str, timeout_s: float = 300) -> bool:
    """Whether a running cluster serves the stand-in model."""
    access = load_config(_own_folder(path).config_file).access
    topology = bootstrap.ask_topology(access, waiting.StepWaiter(timeout_s, report_nothing))
    return topology.serving[0].model == STAND_IN_MODEL


def down(path: Path | str) -> None:
    """Stop every process. The data stays, for the next `up`."""
    folder = ClusterFolder.at(path)
    if not folder.lock.exists():
        raise ClusterError(f"there is no cluster in {folder.path}")
    if is_held(folder.lock):
        logger.warning("waiting for another command, which holds %s", folder.lock)
    with exclusive(folder.lock):
        if folder.config_file.exists():
            if not _is_running(folder):  # what runs in a folder is its own, whatever its stamp
                _own_folder(path)
            _shut_down(folder)


def replace(
    path: Path | str, wish: Wish, report: Report = report_nothing, timeout_s: float = 1800
) -> Replica:
    """Resize the cluster or roll out a model, and return a replica that then serves."""
    folder = _own_folder(path)
    access = load_config(folder.config_file).access
    nodes = LocalNodes(folder, timeout_s)
    patience = waiting.StepWaiter(timeout_s, report, nodes.require_up)
    return replace_replicas(access, wish, nodes, patience)


def rotate_tokens(
    path: Path | str,
    report: Report = report_nothing,
    timeout_s: float = 300,
    *,
    adds_tls: bool = False,
) -> None:
    """Restart the cluster with new tokens. No node that knows the old ones runs beside the new.

    Nothing that a node stores depends on a token. So if this is interrupted, `up` brings back the
    cluster with either the old tokens or the new.
    """
    folder = _own_folder(path)
    load_config(folder.config_file)  # to make no lock where there is no cluster
    with taking_turns(folder.lock, timeout_s):
        _refuse_older_nodes(folder)
        if not adds_tls:
            load_config(folder.config_file).require_tls()  # before anything is stopped
        launch.require_all_in_reach(folder, load_config(folder.config_file))
        report("stopping the nodes", None)
        _shut_down(folder)
        config = load_config(folder.config_file).with_new_token(adds_tls=adds_tls)
        launch.require_all_in_reach(folder, config)  # Ray may just have left a machine
        save_config(config, folder.config_file)
        _up(folder, DEFAULTS, report, timeout_s)
    _end_replacement(folder, report, timeout_s)


def start_node(path: Path | str, name: str) -> None:
    """Start one node if it is down, without waiting for it to catch up."""
    folder = _own_folder(path)
    processes.launch(folder, load_config(folder.config_file), [name])


@contextmanager
def running(
    path: Path | str,
    options: ClusterOptions = DEFAULTS,
    report: Report = report_nothing,
    arrival: Arrival | None = None,
) -> Iterator[None]:
    """`up` on entry, and `down` on exit."""
    up(path, options, report, arrival=arrival)
    try:
        yield
    finally:
        down(path)


def _own_folder(path: Path | str) -> ClusterFolder:
    """Raises `CopiedFolder`."""
    folder = ClusterFolder.at(path)
    try:
        refuse_copy(folder.path)
    except (OSError, msgspec.DecodeError) as error:
        raise ClusterError(f"cannot read {folder.origin_file}: {error}") from error
    return folder


def _up(
    folder: ClusterFolder,
    options: ClusterOptions,
    report: Report,
    timeout_s: float,
    arrival: Arrival | None = None,
) -> None:
    _refuse_older_nodes(folder)
    origin, patience = _read_origin(folder), waiting.StepWaiter(timeout_s, report)
    if arrival and origin is None:
        raise ClusterError(f"--{arrival} needs a cluster's folder, and {folder.path} is none")
    if arrival is Arrival.COPY:
        require_separable(folder)
    expected_model = None
    if origin is not None and origin.loaded:
        options.check_agrees_with(_existing_options(folder, origin))
        expected_model = read_model_file(options.model) if options.model else None
        _require_tls(folder, options)
        origin = _settle_in(folder, origin, arrival, options, patience)
        if options.certificate:
            _change_certificate(folder, options.certificate)
        if options.gateway_cores:
            _change_gateway_cores(folder, options.gateway_cores)
        if options.memory_limit_bytes:
            _change_memory_limit(folder, options.memory_limit_bytes)
    else:
        if origin is not None:
            options = options.over(_existing_options(folder, origin))
        origin = _create(folder, options)
        _require_tls(folder, options)

    config = load_config(folder.config_file)
    keep_ports(folder.config_file, config.ports)
    missing = [name for name in _names(config) if not processes.is_running(folder.run(name))]
    is_cold = missing == _names(config) and not (config.ray and origin.loaded)
    if is_cold:
        _stop(folder, missing)  # waits for any that were killed a moment ago
        check_free(node.port for node in config.nodes if not config.ray)
    if config.format < FOLDER_FORMAT:  # from here on, older releases refuse the folder
        save_config(msgspec.structs.replace(config, format=FOLDER_FORMAT), folder.config_file)
    with suppress(OSError):  # a full disk must not keep it from starting
        folder.start_mark.touch(0o600)
    try:
        if folder.stop_mark.exists():
            config = _withdraw_joining(folder, config, patience, options.removals)
            folder.stop_mark.unlink()
        _start(folder, config, origin, expected_model, options, patience)
        if origin.loaded and options.graph:
            bootstrap.require_graph(config.access, options.graph, patience)
        if is_cold:
            nodes = len(config.worker_nodes) or None
            bootstrap.require_room(config.access, patience, nodes, is_new=not origin.loaded)
    except BaseException:
        if is_cold:
            _shut_down(folder)  # as `down` does, so that the next `up` withdraws new replicas
        else:
            _stop(folder, missing)
        raise


def _require_tls(folder: ClusterFolder, options: ClusterOptions) -> None:
    """Unless the operator says, or once said, that this cluster may go without."""
    config = load_config(folder.config_file)
    if options.plaintext:
        save_config(msgspec.structs.replace(config, plaintext=True), folder.config_file)
    else:
        config.require_tls()


def _settle_in(
    folder: ClusterFolder,
    origin: Origin,
    arrival: Arrival | None,
    options: ClusterOptions,
    patience: waiting.StepWaiter,
) -> Origin:
    """Make the cluster this folder's own. The stamp comes last, so a failure leaves it refused."""
    if arrival is Arrival.COPY:
        _separate(folder, patience, options.removals)
    elif is_copy(folder.path):
        config = load_config(folder.config_file)
        if not config.ray and not _is_running(folder):
            check_free(config.ports)  # or the original is still running
            if not options.unchecked:
                require_stopped_first(folder)
    elif origin.times_ns:
        origin = origin.at(folder.path)
        with suppress(OSError):  # a full disk must not keep it from starting
            write_private(folder.origin_file, msgspec.json.encode(origin))
        return origin
    return _save_stamped(folder, origin)


def _separate(
    folder: ClusterFolder, patience: waiting.StepWaiter, removals: RemovalOrder | None
) -> None:
    _stop_all(folder)  # what an attempt that was killed has left running
    leave_original_its_address(folder)
    config = msgspec.structs.replace(load_config(folder.config_file), format=FOLDER_FORMAT)
    save_config(config, folder.config_file)
    start_log = partial(processes.ensure_running, folder, config, config.shape.log_names())
    try:
        bootstrap.await_upgrade(config.access, patience.checking(start_log), removals)
        separating = separate_from_original(config.access)
        patience.checking(start_log).wait(separating, lambda: "separating from the original")
    finally:
        _stop_all(folder)


def _save_stamped(folder: ClusterFolder, origin: Origin) -> Origin:
    origin = msgspec.structs.replace(origin, **msgspec.structs.asdict(new_stamp(folder.path)))
    write_private(folder.origin_file, msgspec.json.encode(origin))
    return origin


def _is_running(folder: ClusterFolder) -> bool:
    names = _names(load_config(folder.config_file))
    return any(processes.is_running(folder.run(name)) for name in names)


def _refuse_older_nodes(folder: ClusterFolder) -> None:
    """Nodes of this release must not start beside those of one with other formats."""
    if not folder.config_file.exists():
        return
    if load_config(folder.config_file).format < FOLDER_FORMAT and _is_running(folder):
        raise NotUpgraded(
            f"an older release of Graphtide is running in {folder.path}. To upgrade the cluster, "
            "which cannot be undone, run `graphtide down` and then `graphtide up`"
        )


def _withdraw_joining(
    folder: ClusterFolder,
    config: ClusterConfig,
    patience: waiting.StepWaiter,
    removals: RemovalOrder | None,
) -> ClusterConfig:
    """Before the workers start, since the new ones may not fit beside the old.

    Only nodes with a store run meanwhile: snapshots may have to be moved from one to another.
    """
    if not _has_further_workers(config):
        return config
    assigned = [node for node in config.worker_nodes if node.assignment]
    with_stores = [node.name for node in assigned if config.settings_of(node).has_store]
    start_log = partial(processes.ensure_running, folder, config, config.shape.log_names())
    patience = patience.checking(start_log)
    bootstrap.await_upgrade(config.access, patience, removals)
    if bootstrap.ask_topology(config.access, patience).in_state("joining"):
        processes.launch(folder, config, with_stores)
        replace_replicas(config.access, Wish(), StartingNodes(folder), patience)
    return load_config(folder.config_file)


def _has_further_workers(config: ClusterConfig) -> bool:
    """Than those that serve."""
    assigned = sum(bool(node.assignment) for node in config.worker_nodes)
    return assigned > config.shape.workers * config.shape.replicas


def _end_replacement(folder: ClusterFolder, report: Report, timeout_s: float) -> None:
    """Leave only the replicas that are read, and their nodes."""
    config = load_config(folder.config_file)
    topology = bootstrap.ask_topology(config.access, waiting.StepWaiter(timeout_s, report))
    replicas = {replica.number for replica in topology.replicas}
    replicas |= {node.assignment[0] for node in config.worker_nodes if node.assignment}
    if replicas != {replica.number for replica in topology.readable}:
        replace(folder.path, Wish(), report, timeout_s)


def _change_certificate(folder: ClusterFolder, certificate: Certificate) -> None:
    """The gateway is stopped even if the paths are the same: the files may have been renewed."""
    config = load_config(folder.config_file)
    save_config(msgspec.structs.replace(config, certificate=certificate), folder.config_file)
    _stop(folder, [GATEWAY])


def _change_gateway_cores(folder: ClusterFolder, cores: int) -> None:
    config = load_config(folder.config_file)
    if cores != config.gateway.cores:
        gateway = msgspec.structs.replace(config.gateway, cores=cores)
        save_config(msgspec.structs.replace(config, gateway=gateway), folder.config_file)
        _stop(folder, [GATEWAY])


def _change_memory_limit(folder: ClusterFolder, limit_bytes: int) -> None:
    config = load_config(folder.config_file)
    if limit_bytes != config.memory_limit_bytes:
        changed = msgspec.structs.replace(config, memory_limit_bytes=limit_bytes)
        save_config(changed, folder.config_file)
        _stop(folder, [node.name for node in config.worker_nodes])


def _create(folder: ClusterFolder, options: ClusterOptions) -> Origin:
    """Check the operator's choices, and write a new cluster's files over any unfinished one."""
    model = bootstrap.checked_model(
        options.model,
        options.graph,
        options.feature_limit,
        options.clock,
        options.removals,
        options.text_ids,
        workers=options.shape.workers,
    )
    options = bootstrap.with_feature_limit(options, model)
    if options.cpus and not set(options.cpus) <= set(range(os.cpu_count() or 1)):
        raise ClusterError(f"this machine has no CPU {max(options.cpus)}")
    if options.ray:
        options = launch.with_log_placed(options, folder)
    if folder.origin_file.exists():
        _discard(folder)
    elif folder.data_root.exists():
        raise ClusterError(f"{folder.path} holds nodes but no {folder.origin_file.name}")
    among = PORTS_BESIDE_RAY if options.ray else PORTS
    with reserve_ports(folder.config_file, options.node_count, among) as ports:
        save_config(options.lay_out(ports), folder.config_file)
    if options.model:
        write_private(folder.model_file, model)
    else:
        folder.model_file.unlink(missing_ok=True)
    graph = str(options.graph.resolve()) if options.graph else None
    return _save_stamped(folder, Origin(graph, loaded=False, loaders=options.loaders))


def _discard(folder: ClusterFolder) -> None:
    _stop_all(folder)
    folder.pool_file.unlink(missing_ok=True)
    if folder.data_root.exists():
        shutil.rmtree(folder.data_root)


def _start(
    folder: ClusterFolder,
    config: ClusterConfig,
    origin: Origin,
    expected_model: bytes | None,
    chosen: ClusterOptions,
    patience: waiting.StepWaiter,
) -> None:
    options = ClusterOptions(unchecked=chosen.unchecked, removals=chosen.removals)
    options = options.over(_existing_options(folder, origin))
    given = read_model_file(options.model) if options.model else b""  # only at the first start
    with bootstrap.compiling_kernels(patience.report, given, options.feature_limit) as compiled:

        def keep_running() -> None:
            names = _names(config) if config.ray or compiled() else config.shape.log_names()
            processes.ensure_running(folder, config, names)

        patience = patience.checking(keep_running)
        keep_running()
        if not origin.loaded:
            model = bootstrap.model_or_stand_in(options.model)
            if origin.loaders:
                settings = f'log = "{",".join(config.urls)}"\ntoken = "{config.token}"\n'
                settings += "plaintext = true\n" if config.plaintext else ""
                write_private(folder.loaders_file, settings.encode())
            bootstrap.initialise(config.access, options, model, folder.path, patience)
            loaded = msgspec.structs.replace(origin, loaded=True)
            write_private(folder.origin_file, msgspec.json.encode(loaded))
        bootstrap.await_upgrade(config.access, patience, options.removals, chosen.text_ids)
        if expected_model is not None:
            bootstrap.require_model(config.access, expected_model, patience)
    folder.model_file.unlink(missing_ok=True)
    folder.loaders_file.unlink(missing_ok=True)
    keep_running()
    _write_credentials(folder, config)
    assignments = {node.name: node.assignment for node in config.worker_nodes}
    paused = {name for name in config.names if processes.is_paused(folder.run(name))}
    bootstrap.await_healthy(
        config.access, patience, Roster(assignments, paused, config.shape.relay_names())
    )
    patience.wait(_listening(config.gateway), lambda: "waiting for the gateway")


async def _listening(node: Node) -> None:
    while True:
        try:
            _, connection = await asyncio.open_connection(node.placement.host, node.port)
        except ConnectionError:
            await asyncio.sleep(waiting.CHECK_INTERVAL_S)
        else:
            connection.close()
            return


def _write_credentials(folder: ClusterFolder, config: ClusterConfig) -> None:
    folder.tokens.mkdir(mode=0o700, exist_ok=True)
    for role in Role:
        write_private(folder.tokens / role.label, f"{narrow(config.token, role)}\n".encode())
    if tls.is_encrypted(config.token):
        write_private(folder.tokens / "authority.pem", tls.certificate(config.token))
    write_private(folder.path / ACCESS_FILE, msgspec.json.encode(config.access))


def _roster(folder: ClusterFolder, config: ClusterConfig) -> Roster:
    placed = dict.fromkeys(worker.name for worker in load_pool(folder).workers)
    assignments = {node.name: node.assignment for node in config.worker_nodes} | placed
    return Roster(assignments, relays=config.shape.relay_names())


def _look_at_processes(node: NodeStatus, folder: ClusterFolder) -> None:
    run = folder.run(node.name)
    node.dir = str(folder.data(node.name))
    node.pids = [process.pid for process in processes.node_processes(run)]
    node.state = "down" if not node.pids else "paused" if processes.is_paused(run) else "running"


def _shut_down(folder: ClusterFolder) -> None:
    """On purpose, so that a resize or rollout that is running fails."""
    with suppress(OSError):  # a full disk must not keep the cluster from stopping
        folder.stop_mark.touch(0o600)
    _stop_all(folder)
    with suppress(OSError):
        folder.start_mark.unlink()


def _stop_all(folder: ClusterFolder) -> None:
    config = load_config(folder.config_file)
    _stop(folder, _names(config))
    remove_strays(folder, config)
    if config.ray:
        launch.stop_nodes(config.ray, folder, config)


def _stop(folder: ClusterFolder, names: list[str]) -> None:
    """The watchdog goes first, or it would restart the others."""
    if WATCHDOG in names:
        processes.stop([folder.run(WATCHDOG)])
    processes.stop([folder.run(name) for name in names if name != WATCHDOG])


def _names(config: ClusterConfig) -> list[str]:
    """What runs on this machine."""
    if config.ray:
        return [PLACER, GATEWAY]
    return config.names + ([WATCHDOG] if config.watchdog else [])


def _read_origin(folder: ClusterFolder) -> Origin | None:
    try:
        return msgspec.json.decode(folder.origin_file.read_bytes(), type=Origin)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ClusterError(f"cannot read {folder.origin_file}: {error}") from error


def _graph_of(origin: Origin) -> Path | None:
    return Path(origin.graph) if origin.graph else None


def _existing_options(folder: ClusterFolder, origin: Origin) -> ClusterOptions:
    model = None if origin.loaded or not folder.model_file.exists() else folder.model_file
    return ClusterOptions.of(
        load_config(folder.config_file), model, _graph_of(origin), origin.loaders
    )
