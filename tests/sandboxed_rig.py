"""A cluster on this machine, laid out so that each of its nodes can be harmed on its own.

It has no watchdog: a node that is killed stays down until it is started again.
"""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import msgspec
import psutil

from graphtide.cluster import bootstrap, fleet, waiting
from graphtide.cluster.config import ClusterConfig, load_config, save_config
from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.local import commands as local
from graphtide.cluster.local import processes
from graphtide.cluster.local.options import ClusterOptions
from graphtide.cluster.local.ports import reserve_ports
from graphtide.cluster.settings import GATEWAY
from graphtide.cluster.status import ClusterStatus, Roster
from graphtide.protocol.access import Access
from graphtide.system import progress
from graphtide.system.certificates import new_admin_token
from graphtide.system.tls import is_encrypted
from graphtide_lab.faults import disks
from graphtide_lab.faults.network import Network
from graphtide_lab.workloads.checked.witnessed import WIDTH, WitnessedWorkload

CLIENT_HOSTS = ["clients-0", "clients-1", "clients-2"]
POLL_S = 0.2
PATIENCE = waiting.StepWaiter(300, progress.report_nothing)


class Rig:
    """With `sandboxed`, each node and each client host has a namespace, and each node a disk.

    A node in `lodgers` runs in the namespace of the node that it maps to, as on the same machine.
    """

    def __init__(
        self,
        path: Path,
        options: ClusterOptions,
        sandboxed: bool,
        lodgers: dict[str, str] | None = None,
    ) -> None:
        self.folder = ClusterFolder.at(path)
        self.folder.path.mkdir(parents=True)
        self._options = options
        nodes = options.shape.names()
        self.network = Network(nodes + CLIENT_HOSTS) if sandboxed else None
        if self.network is not None:
            machines = {node: node for node in nodes} | (lodgers or {})
            placements = {node: self.network.placement(machines[node]) for node in nodes}
            options = replace(options, placements=placements, plaintext=True)
            for node in nodes:
                disks.mount_small_disk(self.folder.data(node))
        with reserve_ports(self.folder.config_file, options.node_count) as ports:
            config = replace(options, watchdog=False).lay_out(ports)
            token = new_admin_token(is_encrypted(config.token))  # a fleet takes none of a folder
            save_config(msgspec.structs.replace(config, token=token), self.folder.config_file)

    @property
    def config(self) -> ClusterConfig:
        """It changes when replicas are replaced, though never while the folder's lock is held."""
        return load_config(self.folder.config_file)

    @property
    def nodes(self) -> list[str]:
        return [name for name in self.config.names if name != GATEWAY]

    @property
    def access(self) -> Access:
        return self.config.access

    @property
    def client_prefixes(self) -> list[tuple[str, ...]]:
        return [
            self.network.placement(host).prefix if self.network else () for host in CLIENT_HOSTS
        ]

    @contextmanager
    def running(self) -> Iterator[None]:
        """Start every node and load the workload's graph. Stop them all afterwards."""
        graph = self.folder.path / "graph"
        WitnessedWorkload(WIDTH).save_graph(graph)
        try:
            with bootstrap.compiling_kernels(progress.report_nothing):
                self.start(self.config.shape.log_names())
            self.start(self.nodes)
            fleet.initialise(self.access, replace(self._options, graph=graph))
            roster = Roster(self.config.shape.assignments(), relays=self.config.shape.relay_names())
            bootstrap.await_healthy(self.access, PATIENCE, roster)
            yield
        finally:
            processes.stop([self.folder.run(node) for node in self.nodes])

    def start(self, nodes: list[str]) -> None:
        processes.launch(self.folder, self.config, nodes)

    def kill(self, nodes: list[str]) -> None:
        victims = [process for node in nodes for process in self.processes(node)]
        processes.send_signal(victims, signal.SIGKILL)
        processes.stop([self.folder.run(node) for node in nodes])

    def processes(self, node: str) -> list[psutil.Process]:
        """The node's supervisor, and then its other processes."""
        return processes.node_processes(self.folder.run(node))

    def status(self) -> ClusterStatus:
        return local.status(self.folder.path)

    def wait_until(self, condition: Callable[[ClusterStatus], bool], limit_s: float) -> bool:
        deadline = time.monotonic() + limit_s
        while not condition(self.status()):
            if time.monotonic() > deadline:
                return False
            time.sleep(POLL_S)
        return True
