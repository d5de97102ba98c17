"""A replica in one process: real workers, whose every step is chosen by a seed."""

import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import numpy as np

from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.ports import Audit, EmptyFeed, Feed, Offer
from graphtide.dataflow.repartition import Repartition
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.graph.snapshot.writing import Save
from graphtide.kernels.threads import Pool
from graphtide.model.weights import Model
from graphtide.protocol.batches import Batches
from graphtide.protocol.partition import UNKEYED, Partitioner
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Batch
from graphtide_lab.runners.simulator.network import Network, Runner

LARGEST_GRAIN = 24  # so that even a small graph is divided among threads


class Deadlock(Exception):
    """No worker can go on, although none is stopped."""


@dataclass
class Log:
    """The batches so far, the first at position 1, and the audit marks in order."""

    batches: list[Batch] = field(default_factory=list)
    marks: list[Audit] = field(default_factory=list)
    clocks: list[int] = field(default_factory=list)  # by position, or none if it stays at 0
    early: dict[int, Batch] = field(default_factory=dict)  # in place of those at these positions
    ahead: set[int] = field(default_factory=set)  # positions

    def batch_at(self, position: int) -> Batch:
        return self.early.get(position) or self.batches[position - 1]

    def clock_at(self, position: int) -> int:
        return self.clocks[position] if self.clocks else 0


class _Feed:
    """A worker's share of the log, of which a random number of batches have arrived."""

    def __init__(self, log: Log, index: int, workers: int, chance: random.Random) -> None:
        self._log, self._index, self._workers, self._chance = log, index, workers, chance
        self._sought = self._taken = self._held = 0

    def seek(self, position: int) -> None:
        self._sought = self._taken = self._held = position

    def offer(self) -> Offer:
        self._held = min(self._held + self._chance.choice((0, 1, 1, 5)), len(self._log.batches))
        return Offer(self._held, behind=len(self._log.batches) - self._held > 3)

    def marks(self) -> list[Audit]:
        return [mark for mark in self._log.marks if mark.position > self._taken]

    def peek(self, position: int) -> list[Batches]:
        if not self._taken <= position <= self._held:
            raise AssertionError(f"position {position} was not offered")
        positions = range(self._taken + 1, position + 1)
        own = [(p, self._log.batch_at(p)) for p in positions if p % self._workers == self._index]
        runs = [Batches.of(own[first : first + 2]) for first in range(0, len(own), 2)]
        return [run.at(np.array([self._log.clock_at(p) for p in run.positions])) for run in runs]

    def take(self, position: int) -> list[Batches]:
        batches, self._taken = self.peek(position), position
        return batches

    def clock_at(self, position: int) -> int:
        return NO_TIME if position == self._sought else self._log.clock_at(position)

    def is_ahead_at(self, position: int) -> bool:
        return position != self._sought and position in self._log.ahead


def _rounds_of(worker: Worker, feed: Feed) -> Iterator[Round]:
    yield from worker.join(feed)
    while True:
        yield from worker.window(feed)
        worker.audit()


class ImageInSteps:
    """A worker's snapshot, in steps so small that even a tiny graph takes many."""

    def __init__(self, worker: Worker, cells: int = 200) -> None:
        self._worker, self._pieces = worker, list[memoryview]()
        self._save = Save(worker.graph, self._pieces.append, cells)

    def advance(self) -> Snapshot | None:
        if (position := self._worker.exact_position) is not None and self._save.advance(position):
            return Snapshot.of(self._pieces).under(self._worker.graph.split_list)
        return None


def fine_pool(cores: int) -> Pool:
    return Pool(cores, largest_grain=LARGEST_GRAIN)


class Replica:
    """`count` workers on one log. Until the next epoch, `stopped` ones receive nothing.

    Some of those still send, as across a one-way cut, so that their peers end a round without them.
    """

    def __init__(
        self,
        model: Model,
        count: int,
        seed: int,
        tuning: Tuning | None = None,
        partitioner: Partitioner = UNKEYED,
        cores: int = 1,
        link_chunks: int | None = None,
        new_pool: Callable[[int], Pool] = fine_pool,
    ) -> None:
        self._model, self._chance = model, random.Random(seed)
        self._tuning, self._partitioner, self._cores = tuning, partitioner, cores
        self._link_chunks, self._new_pool = link_chunks, new_pool
        self.log = Log()
        self.workers = [self._new_worker(index, count, None) for index in range(count)]
        self.stopped: dict[int, bool] = {}  # whether it still sends
        self.stepping = 0  # the worker of the last step
        self.new_epoch()

    def new_epoch(self) -> None:
        """Interrupt every worker wherever it is, lose all that is in flight, and join again."""
        self.stopped.clear()
        network = Network(self._link_chunks)
        self.runners = [
            Runner(network, worker.grid, _rounds_of(worker, self._feed_of(worker)))
            for worker in self.workers
        ]

    def _new_worker(self, index: int, count: int, start: Snapshot | Repartition | None) -> Worker:
        return Worker(
            self._model,
            index,
            count,
            start,
            self._tuning,
            partitioner=self._partitioner,
            pool=self._new_pool(self._cores),
        )

    def _feed_of(self, worker: Worker) -> Feed:
        """As on a real cluster, not all read the log once there are so many as to need carriers."""
        log_readers = len(worker.grid.groups[0]) if worker.grid.has_carriers else len(self.workers)
        if worker.index >= log_readers:
            return EmptyFeed()
        return _Feed(self.log, worker.index, log_readers, self._chance)

    def replace(self, index: int, image: Snapshot | Repartition | None) -> None:
        """Start a worker afresh from an image, or from nothing, in a new epoch."""
        self.workers[index] = self._new_worker(index, len(self.workers), image)
        self.new_epoch()

    def step(self) -> Worker:
        """Let one worker do one thing, if it can. Returns that worker."""
        index = self.stepping = self._chance.randrange(len(self.workers))
        if self.stopped.get(index, True):
            has_moved = self.runners[index].step(self._chance, is_cut_off=index in self.stopped)
            if not (has_moved or self.stopped) and all(each.is_stuck for each in self.runners):
                raise Deadlock("every worker is waiting for another")
        return self.workers[index]

    @property
    def is_quiet(self) -> bool:
        """Whether every worker has published the whole log, and trusts what it has."""
        end = len(self.log.batches)
        return all(worker.published == end and not worker.recovering for worker in self.workers)

    def run_until_quiet(self) -> None:
        """Take steps until `is_quiet`."""
        while not self.is_quiet:
            self.step()
