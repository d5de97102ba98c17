"""Spares on Ray, which run only while a worker straggles. Decisions only, with no I/O.

The placer never stops a straggler that holds its assignment. It starts a spare elsewhere, which
tests itself and takes over as any spare does, and then dismisses whichever is left over. So what
replaces nobody on other clusters replaces nobody here.

Starting takes long on full cores. So one is started for a silent worker too, before that counts as
lost, and is dismissed if the worker returns.
"""

from collections.abc import Collection, Mapping, Sequence

from graphtide.cluster.ray.placement import Machine, PlacedWorker, Size, WorkerPool
from graphtide.metadata.worker_status import WorkerStatus

REMEMBERED_HEARTBEATS = 10  # since a fault may come and go
HEARTBEATS_PER_TRY = 15  # after which a spare may have declined, and another machine is tried
MOST_TRIES = 3
SILENT_HEARTBEATS = 2  # in a row, which is as long as a spare gives a holder to answer


class RaySpares:
    """Follows the stragglers from one heartbeat to the next."""

    def __init__(self) -> None:
        self._calls = 0
        self._seen: dict[str, range] = {}  # by straggler, from the first call to the last
        self._holders: dict[str, int] = {}  # the partitions of those that answered the last
        self._heard: dict[tuple[str, str], int] = {}  # the last call answered, by each process
        self.silent: set[str] = set()  # holders that have missed several calls, unless most have

    def note(self, statuses: Sequence[WorkerStatus], askers: Collection[str] = ()) -> None:
        """Take in the answers to one heartbeat, and the incarnations that ask to be replaced."""
        now = self._calls = self._calls + 1
        self._holders = {w.node: w.assignment.partition for w in statuses if w.assignment}
        self._seen = {
            name: calls
            for name, calls in self._seen.items()
            if now - calls.stop < REMEMBERED_HEARTBEATS
        }
        self._note_answers(statuses)
        names = {node for node, incarnation in self._heard if incarnation in askers}
        names |= {w.node for w in statuses if w.stale and w.fault and w.fault.is_replaceable}
        for name in names:
            self._seen[name] = range(self._seen.get(name, range(now, now)).start, now)

    def _note_answers(self, statuses: Sequence[WorkerStatus]) -> None:
        """The silence of most of several workers is more likely the placer's own trouble."""
        now = self._calls
        answered = {(each.node, each.incarnation): now for each in statuses if each.assignment}
        recent = {key: at for key, at in self._heard.items() if now - at < REMEMBERED_HEARTBEATS}
        self._heard = recent | answered
        nodes = {node for node, _ in self._heard}
        present = {key[0] for key, at in self._heard.items() if now - at < SILENT_HEARTBEATS}
        silent = nodes - present - {each.node for each in statuses}
        self.silent = silent if len(silent) <= max(1, len(nodes) // 2) else set()

    def has_straggled(self, worker: PlacedWorker) -> bool:
        return worker.name in self._seen

    def are_wanted(self, pool: WorkerPool) -> bool:
        return self._count_for(pool.workers) > 0

    def surplus(self, pool: WorkerPool, sizes: Mapping[int, Size], has_room: bool) -> set[str]:
        """Stragglers that have been replaced, and spares that nobody needs.

        Only a replica whose every partition has a holder has any. Without `has_room` for all the
        replicas' own workers, no spare is kept.
        """
        names = set[str]()
        for replica, size in sizes.items():
            workers = [each for each in pool.workers if each.replica == replica]
            holders = [each for each in workers if each.name in self._holders]
            if len({self._holders[each.name] for each in holders}) < size.workers:
                continue
            idle = [each for each in workers if each.name not in self._holders]
            kept = [each for each in idle if not self.has_straggled(each)]
            kept = kept[: self._count_for(holders) if has_room else 0]
            names |= {each.name for each in idle if each not in kept}
        return names

    def place(
        self,
        pool: WorkerPool,
        sizes: Mapping[int, Size],
        machines: Sequence[Machine],
        log_hosts: Collection[str],
    ) -> None:
        """Add those that are missing, but not beside a straggler, or a spare that stands idle."""
        tried = {
            each.host
            for each in pool.workers
            if self.has_straggled(each) or each.name not in self._holders
        }
        untried = [each for each in machines if each.host not in tried]
        for replica, (workers, cores) in sizes.items():
            wanted = self._count_for([each for each in pool.workers if each.replica == replica])
            pool.fill({replica: Size(workers + wanted, cores)}, untried, log_hosts)

    def _count_for(self, workers: Sequence[PlacedWorker]) -> int:
        calls = (self._seen[each.name] for each in workers if self.has_straggled(each))
        silent = sum(each.name in self.silent and not self.has_straggled(each) for each in workers)
        return silent + sum(min(1 + len(each) // HEARTBEATS_PER_TRY, MOST_TRIES) for each in calls)
