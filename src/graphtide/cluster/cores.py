"""How many cores each worker of a machine uses, and which CPUs each node runs on.

Unless the operator gives a number, the workers divide the cores that the log leaves them, as far
as their memory limit has room for the buffers of each.

Where workers and the log must share few cores, each worker gets its own and the log gets the rest.
Left to the scheduler, reads queue behind the log and behind other workers' windows. But the log
may also borrow a few of a large worker's cores, where it goes before the dataflow. At a high rate
it nearly fills its own, and would take many seconds to work off any burst.
"""

from graphtide.cluster.config import ClusterConfig, Node
from graphtide.system.cores import allowed_cores

LOG_CORES = 2  # for the log, the sequencer and the stores, where they share a worker's machine
_CORES_PER_LENT_CORE = 4
_BYTES_FOR_A_CORE = 192 << 20  # so that the cores' buffers take at most a third of a worker's limit


def divide_cores(allowed: int, workers: int, has_log: bool) -> int:
    """The cores of each of a machine's workers."""
    return max(1, (allowed - LOG_CORES * has_log) // workers)


def affordable_cores(cores: int, memory_limit_bytes: int | None) -> int:
    """As many of these as a worker with this limit has the memory for."""
    return max(
        1, min(cores, (memory_limit_bytes or cores * _BYTES_FOR_A_CORE) // _BYTES_FOR_A_CORE)
    )


def cores_of(config: ClusterConfig, name: str, inherited: set[int]) -> int:
    """The cores that a worker uses if it is started with the `inherited` CPUs."""
    assigned = [node for node in _workers_beside(config, name) if node.assignment]
    allowed = allowed_cores(len(config.cpus or inherited))
    share = divide_cores(allowed, len(assigned), has_log=True)
    return assigned[0].cores or affordable_cores(share, config.memory_limit_bytes)


def cpus_of(config: ClusterConfig, name: str, inherited: set[int]) -> set[int]:
    """The CPUs for a node whose supervisor was started with the `inherited` ones."""
    cpus = sorted(config.cpus or inherited)
    if config.ray or len({node.placement for node in config.nodes}) > 1:
        return set(cpus)
    if name == config.gateway.name and config.gateway.cores != 1:  # the log's would be too few
        return set(cpus)
    workers = [node.name for node in _workers_beside(config, name)]
    cores = cores_of(config, name, inherited)
    taken = cores * len(workers)
    # With cores to spare, the scheduler does well, and other programs may want the first ones too.
    if not taken + LOG_CORES <= len(cpus) <= 2 * taken:
        return set(cpus)
    own = {worker: cpus[cores * index :][:cores] for index, worker in enumerate(workers)}
    if name in own:
        return set(own[name])
    lent = cores // _CORES_PER_LENT_CORE if name in {node.name for node in config.log_nodes} else 0
    return set(cpus[taken:]).union(*(each[cores - lent :] for each in own.values()))


def _workers_beside(config: ClusterConfig, name: str) -> list[Node]:
    """The spares, and the workers that were added with this node, or else those added last.

    During a resize the old and the new workers each divide the whole machine, since a worker
    keeps its cores for as long as it runs, and the old ones will soon be gone.
    """
    added = {node.name: node.first_replica for node in config.worker_nodes if node.assignment}
    first_replica = added.get(name, max(added.values()))
    return [
        node
        for node in config.worker_nodes
        if not node.assignment or node.first_replica == first_replica
    ]
