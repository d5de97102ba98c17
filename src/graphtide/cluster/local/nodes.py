"""The workers' nodes of a cluster that `up` started, as its replicas come and go.

The configuration file changes first, and the watchdog follows it. On Ray there is only the shape to
note: the placer follows the topology by itself.
"""

import math
import shutil
from collections.abc import Collection
from itertools import cycle

from msgspec.structs import replace

from graphtide.cluster.config import ClusterConfig, Node, load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import processes
from graphtide.cluster.local.ports import keep_ports, reserve_ports
from graphtide.metadata.stores import FEW_WORKERS
from graphtide.metadata.topology import Design, Topology
from graphtide.protocol.errors import ClusterError
from graphtide.system.locks import taking_turns


class LocalNodes:
    """The `Nodes` of `graphtide.cluster.replacement`."""

    def __init__(self, folder: ClusterFolder, timeout_s: float = math.inf) -> None:
        self._folder = folder
        self._timeout_s = timeout_s  # of each wait for another command

    def require_up(self) -> None:
        if self._folder.stop_mark.exists():
            raise ClusterError(
                "the cluster has been stopped; `graphtide up` starts it again, and withdraws any "
                "replicas that had not taken over"
            )

    def of(self, replicas: Collection[int]) -> set[str]:
        nodes = load_config(self._folder.config_file).worker_nodes
        return {node.name for node in nodes if node.assignment and node.assignment[0] in replicas}

    def fit(self, topology: Topology) -> None:
        with taking_turns(self._folder.lock, self._timeout_s):
            self.require_up()
            self._fit(topology)

    def _fit(self, topology: Topology) -> None:
        folder = self._folder
        old = load_config(folder.config_file)
        if topology.progress < old.fitted:  # another command has overtaken this one
            return
        wanted = [
            node
            for node in old.worker_nodes
            if not node.assignment or topology.replica(node.assignment[0])
        ]
        added = [] if old.ray else self._new_nodes(old, topology)
        serving = Design.of(topology.serving)
        shape = replace(
            old.shape, workers=serving.workers, cores=serving.cores, replicas=serving.replicas
        )
        new = replace(old, shape=shape, worker_nodes=wanted + added, fitted=topology.progress)
        save_config(new, folder.config_file)
        remove_strays(folder, new)
        keep_ports(folder.config_file, new.ports)
        processes.launch(folder, new, [node.name for node in added])

    def _new_nodes(self, config: ClusterConfig, topology: Topology) -> list[Node]:
        """One for each assignment that has none, placed as the existing ones are."""
        taken = {node.assignment for node in config.worker_nodes}
        assignments = [
            assignment for assignment in topology.assignments() if assignment not in taken
        ]
        if not assignments:
            return []
        first = topology.newest[0]
        placements = cycle(node.placement for node in config.worker_nodes)
        with reserve_ports(self._folder.config_file, len(assignments)) as ports:
            return [
                Node(
                    "worker-{}-{}".format(*assignment),
                    next(placements),
                    port,
                    assignment,
                    has_store=first.workers > FEW_WORKERS,
                    cores=first.cores,
                    first_replica=first.number,
                )
                for assignment, port in zip(assignments, ports, strict=True)
            ]


class StartingNodes(LocalNodes):
    """For an `up` that holds the folder's lock already, and has not finished starting."""

    def fit(self, topology: Topology) -> None:
        self._fit(topology)


def remove_strays(folder: ClusterFolder, config: ClusterConfig) -> None:
    """Stop and delete the nodes of retired replicas, which the configuration no longer lists."""
    found = [] if config.ray else folder.run_root.glob("worker-*")
    names = {path.name for path in found} - set(config.names)
    processes.stop([folder.run(name) for name in names])
    for name in names:
        for path in (folder.data(name), folder.run(name).path):
            if path.exists():
                shutil.rmtree(path)
