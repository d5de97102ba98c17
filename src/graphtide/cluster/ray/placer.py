"""The placer, which keeps a cluster's nodes running on Ray: `python -m ...placer CLUSTER_FOLDER`.

It runs where `up` did, and the cluster serves without it. It gives each replica of the topology its
workers, and replaces those that stop answering over the log, or straggle (`spares`). While all are
well, it never waits for Ray. Workers find their assignments by themselves, so a mistake here costs
a recovery and no more. It stops a worker's store only once no snapshot needs it.
"""

import asyncio
import logging
import sys
import threading
import time
from collections import deque
from dataclasses import replace
from typing import NamedTuple

from graphtide.cluster.config import ClusterConfig, Node, Placement, load_config
from graphtide.cluster.layout import PLACER, ClusterFolder
from graphtide.cluster.ray.actors import RayCluster, joined
from graphtide.cluster.ray.hosting import actor_name
from graphtide.cluster.ray.placement import Absences, Machine, PlacedWorker, Size, place_relays
from graphtide.cluster.ray.pool_file import load_pool, save_pool
from graphtide.cluster.ray.spares import RaySpares
from graphtide.cluster.settings import NodeSettings
from graphtide.log.connection import Log
from graphtide.log.registry import Registry
from graphtide.log.rpc import if_answered
from graphtide.log.stream_replicas import LogNodes
from graphtide.metadata.topology import Topology, current_topology
from graphtide.metadata.worker_status import WorkerStatus, gather_status
from graphtide.node.logs import log_as_json
from graphtide.node.relay.status import gather_relay_status
from graphtide.node.startup import crash
from graphtide.node.worker.stragglers.messages import ReplacementRequests
from graphtide.snapshots.retirement import try_to_release

HEARTBEAT_S = 2.0
RELEASE_PATIENCE_S = 5 * HEARTBEAT_S
SHUN_S = 120.0  # for which a machine that has lost a worker is used only if no other has room
REMEMBERED_LOSSES = 1000  # a new worker waits out the silence of any earlier one for itself

logger = logging.getLogger("graphtide.cluster.ray.placer")


class _Heard(NamedTuple):
    """The answers to one heartbeat."""

    workers: list[WorkerStatus]
    log_nodes: set[str]
    topology: Topology | None
    relays: set[str]


class Placer:
    def __init__(self, folder: ClusterFolder, config: ClusterConfig, ray: RayCluster) -> None:
        self._folder = folder
        self._config = config
        self._ray = ray
        self._pool = load_pool(folder)
        self._absences = Absences()
        self._spares = RaySpares()
        self._requests = ReplacementRequests()
        self._has_room = True  # for every replica's own workers
        self._shunned_until: dict[str, float] = {}
        self._lost = deque[str](maxlen=REMEMBERED_LOSSES)
        self._sizes: dict[int, Size] = {}  # of the replicas
        self._swept: set[str] = set()  # the ids of machines
        self._is_all_on_ray = False  # or else some node's machine has yet to join it again

    async def run(self) -> None:
        """Never returns."""
        config = self._config
        log, copies = (
            Log(config.urls, config.token),
            LogNodes(config.access, config.shape.log_names()),
        )
        with self._requests.listening(log):
            await self._follow(log, copies)

    async def _follow(self, log: Log, copies: LogNodes) -> None:
        config, is_whole = self._config, False
        while True:
            listen = self._listen if is_whole else self._listen_while_placing
            answers, log_nodes, topology, relaying = await listen(log, copies)
            answered = {status.node for status in answers}
            before = list(self._pool.workers)
            # so the log's majority is in reach, and silence means something
            if topology is not None:
                self._spares.note(answers, self._requests.askers())
                self._dismiss(topology, answered)
            has_dismissed = bool(self._pool.dismissed)
            if topology is not None and has_dismissed:
                await self._release_stores(log, topology)
            is_whole = (
                len(log_nodes) == len(config.log_nodes)
                and relaying >= set(config.shape.relay_names())
                and self._is_all_on_ray
                and not has_dismissed
                and not self._spares.are_wanted(self._pool)
                and self._pool.workers == before
                and len(answered & {each.name for each in before})
                == sum(size.workers for size in self._sizes.values())
            )

    async def _listen(self, log: Log, copies: LogNodes) -> _Heard:
        workers, log_nodes, topology, relays = await asyncio.gather(
            gather_status(log, None, HEARTBEAT_S),
            copies.verified(),
            if_answered(current_topology(Registry(log)), HEARTBEAT_S),
            if_answered(gather_relay_status(log, HEARTBEAT_S / 2), HEARTBEAT_S),
        )
        relaying = {relay.node for relay in relays or [] if relay.counters}
        return _Heard(workers, log_nodes, topology, relaying)

    async def _listen_while_placing(self, log: Log, copies: LogNodes) -> _Heard:
        """Knocking at a dead machine takes as long as a heartbeat, and must not slow their count.

        If Ray takes much longer, as without its head, the answers are too old to judge by.
        """
        placing = asyncio.create_task(asyncio.to_thread(self._place))
        heard = await self._listen(log, copies)
        in_time, _ = await asyncio.wait([placing], timeout=HEARTBEAT_S / 2)
        await placing
        return heard if in_time else await self._listen(log, copies)

    def _dismiss(self, topology: Topology, answered: set[str]) -> None:
        """Give up on workers that are lost or left over, or whose replica is gone."""
        replicas = sorted(topology.replicas, key=lambda each: bool(each.name))  # candidates last
        self._sizes = {each.number: Size(each.workers, each.cores or 1) for each in replicas}
        if not self._sizes:  # the graph is yet to be loaded, perhaps into the workers' stores
            shape = self._config.shape
            self._sizes = dict.fromkeys(
                range(shape.replicas), Size(shape.workers, shape.cores or 1)
            )
        workers = [each for each in self._pool.workers if each.replica in self._sizes]
        lost = self._absences.lost([each.name for each in workers], answered)
        self._lost.extend(lost)
        surplus = self._spares.surplus(self._pool, self._sizes, self._has_room)
        for worker in workers:
            if worker.name in lost:
                self._shun(worker, "is lost")
            elif worker.name in surplus and self._spares.has_straggled(worker):
                self._shun(worker, "has been replaced")
        self._pool.keep_only({each.name for each in workers} - lost - surplus)

    def _shun(self, worker: PlacedWorker, reason: str) -> None:
        logger.warning("%s on %s %s", worker.name, worker.host, reason)
        self._shunned_until[worker.host] = time.monotonic() + SHUN_S

    async def _release_stores(self, log: Log, topology: Topology) -> None:
        """Forget the workers that were given up on, unless their stores are needed."""
        names = {each.name for each in self._pool.dismissed}
        if self._config.bucket is not None or await if_answered(
            try_to_release(log, names, topology, HEARTBEAT_S / 2), RELEASE_PATIENCE_S
        ):
            self._pool.dismissed = []

    def _place(self) -> None:
        """Make Ray's actors match the pool. The pool is saved first, so none is ever forgotten."""
        machines = {machine.host: machine for machine in self._ray.machines()}
        self._fill(list(machines.values()))
        save_pool(self._folder, self._pool)
        actors, nodes = self._ray.actors(), self._nodes()
        if self._pool.workers:  # they go first, so that relays can keep away from them
            nodes += self._relays(list(machines.values()), actors, [node.host for node in nodes])
        nodes += [replace(self._worker(each), is_store_only=True) for each in self._pool.dismissed]
        wanted = {actor_name(node): node for node in nodes}
        to_sweep = {each.ray_id for each in machines.values()} - self._swept  # of an earlier Ray's
        for name in actors.keys() - wanted.keys():
            self._ray.kill(name, actors[name])
            to_sweep.add(actors[name])
        for name, node in wanted.items():
            machine = machines.get(node.host)
            if machine and actors.get(name) != machine.ray_id:
                if name in actors:  # Ray has been restarted on that host, or the host replaced
                    self._ray.kill(name, actors[name])
                    to_sweep.add(actors[name])
                logger.info("starting %s on %s", name, node.host)
                self._ray.start(node, machine)
        for ray_id in to_sweep:  # only now does every node that is wanted have its actor
            self._ray.sweep(ray_id)
        self._swept |= to_sweep
        self._is_all_on_ray = all(node.host in machines for node in nodes)

    def _fill(self, machines: list[Machine]) -> None:
        log_hosts = [node.placement.host for node in self._config.log_nodes]
        now_s = time.monotonic()
        self._shunned_until = {host: at for host, at in self._shunned_until.items() if at >= now_s}
        trusted = [each for each in machines if each.host not in self._shunned_until]
        self._pool.fill(self._sizes, trusted, log_hosts)
        if without_room := self._pool.fill(self._sizes, machines, log_hosts):
            logger.warning("Ray has no room for %d workers", without_room)
        self._has_room = not without_room
        for candidates in (trusted, machines) if self._has_room else ():
            self._spares.place(self._pool, self._sizes, candidates, log_hosts)

    def _nodes(self) -> list[NodeSettings]:
        log_nodes = map(self._config.settings_of, self._config.log_nodes)
        return [*log_nodes, *map(self._worker, self._pool.workers)]

    def _worker(self, worker: PlacedWorker) -> NodeSettings:
        node = Node(worker.name, Placement(worker.host), 0)
        settings = self._config.settings_of(node, worker.cores)
        return replace(
            settings,
            replica=worker.replica,
            is_spare=False,
            lost_nodes=(*self._lost, *self._spares.silent),
        )

    def _relays(
        self, machines: list[Machine], actors: dict[str, str], taken: list[str]
    ) -> list[NodeSettings]:
        """Each goes where the operator wants it, or else stays where it is, if it can."""
        nodes = self._config.relay_nodes
        preferred = {
            node.name: [node.placement.host] * (node.placement != Placement())
            + [each.host for each in machines if each.ray_id == actors.get(node.name)]
            for node in nodes
        }
        hosts = place_relays(preferred, machines, taken)
        return [
            replace(self._config.settings_of(node), host=hosts[node.name], port=0)
            for node in nodes
            if node.name in hosts
        ]


def main() -> None:
    log_as_json(PLACER, PLACER)
    folder = ClusterFolder.at(sys.argv[1])
    config = load_config(folder.config_file)
    assert config.ray is not None
    with joined(config.ray, folder, config.name) as ray:
        # Its supervisor then starts it again, and so it joins the next Ray.
        threading.excepthook = lambda failure: crash("a thread failed", failure.exc_value)
        threading.Thread(target=ray.watch_head, daemon=True).start()
        asyncio.run(Placer(folder, config, ray).run())


if __name__ == "__main__":
    main()
