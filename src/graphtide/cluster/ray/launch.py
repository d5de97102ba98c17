"""What `up` and `down` ask of Ray themselves. Ray is imported only when they do."""

import logging
from dataclasses import replace

from graphtide.cluster.config import ClusterConfig, Placement
from graphtide.cluster.cores import affordable_cores
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.ray.placement import Machine, fit_copies, fit_cores, place_log
from graphtide.cluster.ray.pool_file import load_pool
from graphtide.cluster.settings import LOG_NAMES
from graphtide.protocol.errors import ClusterError

logger = logging.getLogger(__name__)


def with_log_placed(options: ClusterOptions, folder: ClusterFolder) -> ClusterOptions:
    """The options with the log's hosts and the workers' cores. Raises if Ray has no room."""
    from graphtide.cluster.ray.actors import joined

    assert options.ray is not None
    shape, given = options.shape, options.placements or {}
    if shape.spares or options.cpus or options.watchdog is False:
        raise ClusterError("--spares, --cpus and --no-watchdog do not apply on Ray")
    if given.keys() & shape.assignments().keys() or any(each.prefix for each in given.values()):
        raise ClusterError("on Ray, workers cannot be given a --host, nor any node a --prefix")
    with joined(options.ray, folder, name="graphtide") as ray:
        machines = ray.machines()
    for name in given.keys() & shape.relay_names():
        if given[name].host not in {machine.host for machine in machines}:
            raise ClusterError(f"Ray has no machine {given[name].host} with a CPU")
    chosen = {name: placement.host for name, placement in given.items() if name in LOG_NAMES}
    hosts = place_log(machines, chosen)
    cores = fit_cores(shape, machines, list(hosts.values()))
    cores = shape.cores or affordable_cores(cores, options.memory_limit_bytes)
    if options.workers is options.replicas is None:
        options = replace(options, replicas=fit_copies(cores, machines, list(hosts.values())))
    placed = {name: Placement(host) for name, host in hosts.items()}
    return replace(options, cores=cores, placements=given | placed)


def stop_nodes(address: str, folder: ClusterFolder, config: ClusterConfig) -> None:
    """The placer must have stopped first, or it would start them again."""
    from graphtide.cluster.ray.actors import joined

    with joined(address, folder, config.name) as ray:
        ray.stop_all()
        machines = ray.machines()
    if missed := _out_of_reach(machines, folder, config):
        logger.warning("nodes may still run on %s: start Ray there, and run `down` again", missed)


def require_all_in_reach(folder: ClusterFolder, config: ClusterConfig) -> None:
    """For new tokens. A node outlives Ray, and would go on serving whoever has the old ones."""
    if config.ray:
        from graphtide.cluster.ray.actors import joined

        with joined(config.ray, folder, config.name) as ray:
            machines = ray.machines()
        if missed := _out_of_reach(machines, folder, config):
            raise ClusterError(
                f"Ray cannot stop the nodes on {missed}, so the tokens have not been changed. "
                "Start Ray there. If a worker's machine is gone, run `up`, which replaces it"
            )


def _out_of_reach(machines: list[Machine], folder: ClusterFolder, config: ClusterConfig) -> str:
    hosts = {node.placement.host for node in config.log_nodes}
    hosts |= {worker.host for worker in load_pool(folder).workers}
    return ", ".join(sorted(hosts - {machine.host for machine in machines}))
