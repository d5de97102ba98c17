"""All that is asked of Ray: its machines, and one detached actor for each node.

An actor does nothing but keep its node's supervisor running. The node outlives it, so killing an
actor must be followed by a sweep of its machine. Ray's own opinion of which machines are alive is
not trusted, since it may have been told to be endlessly patient (see `docs/deployment.md`).
"""

import logging
import os
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import msgspec

from graphtide.cluster.layout import ClusterFolder
from graphtide.cluster.ray.hosting import HostedNode, actor_name, stop_unwanted
from graphtide.cluster.ray.placement import Machine
from graphtide.cluster.settings import NodeRole, NodeSettings
from graphtide.protocol.access import parse_address
from graphtide.protocol.errors import ClusterError

# Or a thread that still calls Ray as the placer exits would start a new Ray on this machine.
os.environ["RAY_ENABLE_AUTO_CONNECT"] = "0"
try:
    import ray
    from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy
except ImportError as error:
    raise ClusterError("this needs Ray: pip install 'graphtide[ray]'") from error

_HEAD_INTERVAL_S = 10.0
_KNOCK_TIMEOUT_S = 2.0
_KNOCKS_AT_ONCE = 64
_RESTART_PAUSE_S = 1.0
_STOP_TIMEOUT_S = 20.0
_SWEEP_TIMEOUT_S = 60.0  # Ray must first start a process
_HEAD_RESOURCE = "node:__internal_head__"

logger = logging.getLogger(__name__)


class NodeActor:
    """Runs on the node's machine."""

    def __init__(self, settings: bytes, path: str, cluster_name: str) -> None:
        node = msgspec.json.decode(settings, type=NodeSettings)
        self._node = HostedNode(node, ClusterFolder(Path(path)), cluster_name)
        self._node.tend()
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._keep_running, daemon=True)
        self._thread.start()

    def stop(self) -> None:
        self._stopping.set()
        self._thread.join()
        self._node.stop()

    def _keep_running(self) -> None:
        while not self._stopping.wait(_RESTART_PAUSE_S):
            self._node.tend()


class Sweeper:
    """Stops the nodes on its machine that have no actor there by the head's account, and ends.

    Unlike a task, a detached actor waits for a machine that is away even once its maker has gone.
    """

    def __init__(self, path: str, cluster_name: str) -> None:
        context = ray.get_runtime_context()
        host = _hosts()[context.get_node_id()]

        def actors() -> set[str]:
            named, hosts = _named_actors(), _hosts()
            return {name for name, ray_id in named if hosts.get(ray_id) == host}

        stop_unwanted(ClusterFolder(Path(path)), cluster_name, host, actors)
        ray.kill(context.current_actor)

    def wait(self) -> None:
        """A call fails once the sweep is over."""


class RayCluster:
    """Made by `joined`. Its calls wait for as long as Ray's head is away."""

    def __init__(self, folder: ClusterFolder, name: str) -> None:
        self._folder = folder
        self._name = name

    def machines(self) -> list[Machine]:
        """Those that have a CPU and can be reached now, one for each host."""
        nodes = [each for each in ray.nodes() if each["Alive"] and each["Resources"].get("CPU")]
        addresses = [(each["NodeManagerAddress"], each["NodeManagerPort"]) for each in nodes]
        with ThreadPoolExecutor(_KNOCKS_AT_ONCE) as pool:
            reachable = list(pool.map(_accepts, addresses))
        found = sorted(
            _machine(each) for each, is_up in zip(nodes, reachable, strict=True) if is_up
        )
        return list({machine.host: machine for machine in found}.values())

    def actors(self) -> dict[str, str]:
        """Each `actor_name` in use, with the id of the machine that the actor is on."""
        return dict(_named_actors())

    def watch_head(self) -> None:
        """Raises once the Ray that was joined is over, unless Ray has ended this process first."""
        while True:
            _named_actors()
            time.sleep(_HEAD_INTERVAL_S)

    def start(self, node: NodeSettings, machine: Machine) -> None:
        """Does not wait. Ray restarts the actor if it dies, but never moves it."""
        # Ray takes a job for dead once its machine's Ray restarts, and may then drop its classes.
        ray.remote(NodeActor).options(
            name=f"{actor_name(node)}@{machine.ray_id}",
            lifetime="detached",
            num_cpus=0 if node.role is NodeRole.RELAY or node.is_store_only else node.cores,
            max_restarts=-1,
            scheduling_strategy=NodeAffinitySchedulingStrategy(machine.ray_id, soft=False),
        ).remote(msgspec.json.encode(node), str(self._folder.path), self._name)

    def kill(self, name: str, ray_id: str) -> None:
        """Does not wait."""
        if actor := _actor(name, ray_id):
            ray.kill(actor)

    def sweep(self, ray_id: str) -> Any:
        """Does not wait. Returns the `Sweeper`."""
        return (
            ray.remote(Sweeper)
            .options(
                lifetime="detached",
                num_cpus=0,
                scheduling_strategy=NodeAffinitySchedulingStrategy(ray_id, soft=False),
            )
            .remote(str(self._folder.path), self._name)
        )

    def stop_all(self) -> None:
        """Returns once every node has stopped, but for those on machines that are gone."""
        reachable = {machine.ray_id for machine in self.machines()}
        actors = self.actors()
        handles = [_actor(name, ray_id) for name, ray_id in actors.items() if ray_id in reachable]
        stopping = [actor.stop.remote() for actor in handles if actor]
        _count_late(stopping, _STOP_TIMEOUT_S)
        for name, ray_id in actors.items():
            self.kill(name, ray_id)
        sweepers = {ray_id: self.sweep(ray_id) for ray_id in reachable | set(actors.values())}
        sweeps = [sweepers[ray_id].wait.remote() for ray_id in reachable]
        if late := _count_late(sweeps, _SWEEP_TIMEOUT_S):
            logger.warning("%d machines are still stopping their nodes", late)


@contextmanager
def joined(address: str, folder: ClusterFolder, name: str) -> Iterator[RayCluster]:
    """Join Ray as a driver, in the namespace of the cluster that has this name."""
    host, port = parse_address(address, 0) or ("", 0)
    if ":" in address and not (port and _accepts((host, port))):
        raise ClusterError(f"Ray's head does not answer at {address}")
    try:
        ray.init(address, namespace=name, log_to_driver=False, logging_level=logging.ERROR)
    except (ConnectionError, ValueError, RuntimeError) as error:
        raise ClusterError(f"cannot join Ray at {address}: {error}") from error
    try:
        yield RayCluster(folder, name)
    finally:
        ray.shutdown()


def _hosts() -> dict[str, str]:
    """By the ids of Ray's machines."""
    return {each["NodeID"]: each["NodeManagerAddress"] for each in ray.nodes()}


def _named_actors() -> list[tuple[str, str]]:
    return [name.partition("@")[::2] for name in ray.util.list_named_actors()]


def _count_late(calls: list[Any], timeout_s: float) -> int:
    """Wait until these calls have ended, or their actors have."""
    ended, late = ray.wait(calls, num_returns=len(calls), timeout=timeout_s)
    for call in ended:
        with suppress(ray.exceptions.RayError):  # or Ray would print it
            ray.get(call)
    return len(late)


def _machine(node: dict[str, Any]) -> Machine:
    resources = node["Resources"]
    is_head = _HEAD_RESOURCE in resources
    return Machine(node["NodeManagerAddress"], node["NodeID"], int(resources["CPU"]), is_head)


def _actor(name: str, ray_id: str) -> Any:
    try:
        return ray.get_actor(f"{name}@{ray_id}")
    except (ValueError, AssertionError):  # it has died for good, or lost its class unstarted
        return None


def _accepts(address: tuple[str, int]) -> bool:
    try:
        socket.create_connection(address, _KNOCK_TIMEOUT_S).close()
    except OSError:
        return False
    return True
