"""Which machine each node goes on, and when one counts as lost. Decisions only, with no I/O.

A machine holds at most one copy of the log and workers of at most one replica. A log node takes
one of its CPUs, and a worker as many as it has cores. A worker's name is used once, so one that was
given up on and comes back is never taken for its replacement. Its store may have the last copy of a
snapshot, so that runs on, in the same folder, for as long as it is needed.
Log nodes never move: two servers with one name could both vote.
Relays keep nothing, so they move freely, and take no CPU away from the spares.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import msgspec

from graphtide.cluster.config import ClusterShape
from graphtide.cluster.cores import LOG_CORES
from graphtide.cluster.settings import LOG_NAMES
from graphtide.protocol.errors import ClusterError

LOST_AFTER_HEARTBEATS = 5  # longer than a supervisor takes to restart a worker in place
FIRST_ANSWER_HEARTBEATS = 40


class Machine(NamedTuple):
    """A node of the Ray cluster."""

    host: str
    ray_id: str
    cpus: int
    is_head: bool = False


class Size(NamedTuple):
    """Of a replica."""

    workers: int
    cores: int = 1  # of each


class PlacedWorker(msgspec.Struct, frozen=True):
    name: str
    host: str
    replica: int
    cores: int = 1


class WorkerPool(msgspec.Struct):
    """The workers that should be running."""

    workers: list[PlacedWorker] = []
    ever_placed: int = 0
    dismissed: list[PlacedWorker] = []  # whose stores should still be running

    def keep_only(self, names: Collection[str]) -> None:
        """Give up on all other workers."""
        self.dismissed += [each for each in self.workers if each.name not in names]
        self.workers = [each for each in self.workers if each.name in names]

    def fill(
        self, sizes: Mapping[int, Size], machines: Sequence[Machine], log_hosts: Collection[str]
    ) -> int:
        """Place workers until each replica has its size. Returns how many found no room.

        Machines are filled one after the other, which leaves whole ones for other replicas.
        """
        taken = Counter(log_hosts) + Counter(
            each.host for each in self.workers for _ in range(each.cores)
        )
        replica_on = {worker.host: worker.replica for worker in self.workers}
        without_room = 0
        for replica, (size, cores) in sizes.items():
            missing = size - sum(worker.replica == replica for worker in self.workers)
            allowed = [each for each in machines if replica_on.get(each.host, replica) == replica]
            allowed.sort(
                key=lambda each: (
                    each.is_head,
                    each.host not in replica_on,
                    each.host in log_hosts,
                    -each.cpus,
                    each.host,
                )
            )
            hosts = [
                each.host
                for each in allowed
                for _ in range((each.cpus - taken[each.host]) // cores)
            ]
            for host in hosts[: max(missing, 0)]:
                self.workers.append(
                    PlacedWorker(f"worker-{self.ever_placed}", host, replica, cores)
                )
                self.ever_placed += 1
                replica_on[host] = replica
            without_room += max(missing - len(hosts), 0)
        return without_room


def place_log(machines: Sequence[Machine], chosen: Mapping[str, str]) -> dict[str, str]:
    """A host for each log node, unless `chosen` has one."""
    usable = [each.host for each in sorted(machines, key=lambda m: (m.is_head, m.cpus, m.host))]
    if strangers := set(chosen.values()) - set(usable):
        raise ClusterError(f"Ray has no machine {min(strangers)} with a CPU")
    free = (host for host in usable if host not in chosen.values())
    hosts = {name: chosen.get(name) or next(free, "") for name in LOG_NAMES}
    if len(set(hosts.values()) - {""}) < len(LOG_NAMES):
        raise ClusterError(f"the log needs three different machines, and Ray has {len(usable)}")
    return hosts


def fit_copies(cores: int, machines: Sequence[Machine], log_hosts: Sequence[str]) -> int:
    """How many whole copies to make unless told: two, if a rollout would have room for two more."""
    sizes = dict.fromkeys(range(4), Size(1, cores))
    return 1 if WorkerPool().fill(sizes, machines, [*log_hosts] * LOG_CORES) else 2


def fit_cores(shape: ClusterShape, machines: Sequence[Machine], log_hosts: Sequence[str]) -> int:
    """The cores of each worker: those asked for, or else the most with which all find room.

    All get as many, since a replica goes at the pace of its slowest. Raises if they do not fit.
    """

    def without_room(cores: int, log_cores: int) -> int:
        sizes = dict.fromkeys(range(shape.replicas), Size(shape.workers, cores))
        return WorkerPool().fill(sizes, machines, [*log_hosts] * log_cores)

    counts = range(max(each.cpus for each in machines), 1, -1)
    cores = shape.cores or next((each for each in counts if not without_room(each, LOG_CORES)), 1)
    if missing := without_room(cores, 1):
        raise ClusterError(
            f"Ray has no room for {missing} of the workers: each takes a CPU for each of its "
            "cores, a log node takes one, and replicas may not share a machine"
        )
    return cores


def place_relays(
    preferred: Mapping[str, Sequence[str]], machines: Sequence[Machine], taken: Sequence[str]
) -> dict[str, str]:
    """A host for each relay: the first that it prefers and is there, or else the idlest.

    `taken` has the host of every other node.
    """
    there, hosts = {machine.host for machine in machines}, dict[str, str]()
    for name, choices in preferred.items():
        if host := next((each for each in choices if each in there), None):
            hosts[name] = host
    for name in preferred:
        if name not in hosts and machines:
            used = Counter([*taken, *hosts.values()])
            hosts[name] = min(machines, key=lambda m: (m.is_head, used[m.host] - m.cpus)).host
    return hosts


class Absences:
    """Counts the heartbeats that each worker misses in a row.

    Calls are counted and not seconds, so the placer's own pauses are held against nobody.
    """

    def __init__(self) -> None:
        self._calls_left: dict[str, int] = {}

    def lost(self, names: Collection[str], answered: Collection[str]) -> set[str]:
        """Note one heartbeat, and return the workers to give up on."""
        self._calls_left = {
            name: LOST_AFTER_HEARTBEATS
            if name in answered
            else self._calls_left.get(name, FIRST_ANSWER_HEARTBEATS) - 1
            for name in names
        }
        return {name for name, left in self._calls_left.items() if left <= 0}
