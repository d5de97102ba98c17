"""Trials of a replica that goes first: it is given rows of later batches early.

The oracle knows nothing of that, so whatever shows those rows too soon is wrong. Workers may also
restart from the snapshots of a twin that does not go first, and must end with the twin's bits.
"""

import random
from collections import Counter
from dataclasses import replace

import numpy as np

from graphtide.dataflow.worker import Worker
from graphtide.graph.snapshot.snapshot import Snapshot
from graphtide.protocol.updates import are_edges, concatenated, take
from graphtide_lab.runners.simulator.readers import ReadersTrial
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.sizes import tiny_sizes
from graphtide_lab.runners.simulator.trial import Setup, Violation


class EarlyTrial(ReadersTrial):
    """Most of its positions are inside rounds."""

    def __init__(self, seed: int, setup: Setup) -> None:
        super().__init__(seed, replace(setup, unsplits=False))
        self._twin = Replica(self._model, setup.workers, seed, partitioner=setup.partitioner)
        self._twin.log.clocks = self.replica.log.clocks
        self._computed: dict[Worker, int | None] = {}
        self._draw_rounds(random.Random(seed + 0.125))

    def run(self, crash_steps: set[int] | None = None) -> None:
        super().run(crash_steps)
        self._twin.run_until_quiet()
        for own, twin in zip(self.replica.workers, self._twin.workers, strict=True):
            ids = self._spelling.rows(self._ids[self._owners == own.index])
            if own.read(ids)[1].tobytes() != twin.read(ids)[1].tobytes():
                raise Violation(f"worker {own.index} ends with other bits than its twin")

    def _draw_rounds(self, chance: random.Random) -> None:
        batches, log, schema = self._unsent[::-1], self.replica.log, self._model.schema
        start = chance.randint(1, 3)
        while (end := start + chance.randint(1, 5)) <= len(batches):
            early = [batches[start - 1]]
            for batch in batches[chance.randint(start, end - 1) : end]:
                places = np.flatnonzero(~are_edges(batch.op))
                early.append(take(batch, places[self._random.random(len(places)) < 0.8], schema))
            log.early[start] = self._spelling.batch(concatenated(early))
            log.ahead.update(range(start, end))
            start = end + chance.randint(1, 3)

    def _append(self) -> None:
        super()._append()
        log = self.replica.log
        if len(log.batches) > len(self._twin.log.batches):
            self._twin.log.batches.append(log.batches[-1])
            if len(log.batches) in log.ahead:
                self._twin.run_until_quiet()
                for worker in self._twin.workers:
                    self._images[worker.index].append(worker.image())

    def _save(self, index: int, image: Snapshot) -> None:
        """Only one that began from the twin's may have a snapshot inside a round."""
        if image.position in self.replica.log.ahead and not self.events["crashes"]:
            raise Violation(f"worker {index} saved a snapshot while it was ahead")
        super()._save(index, image)

    def _observe(self, worker: Worker) -> None:
        """Snapshots and dumps that are under way go on while it is ahead."""
        super()._observe(worker)
        if any(report.position in self.replica.log.ahead for report in worker.audits):
            raise Violation(f"worker {worker.index} made an audit while it was ahead")
        self.events["stranded steps"] += worker.is_stranded
        if worker.is_ahead and worker.computed not in (None, self._computed.get(worker)):
            self._computed[worker] = worker.computed
            self.events["windows ahead"] += 1
            if worker in self._copies:
                self._advance_copy(worker)
            if worker in self._dumps and not worker.recovering:
                self._advance_dump(worker)


def run_going_first(seed: int, setup: Setup) -> Counter[str]:
    """Run such a trial at tiny sizes, and count what happened in it."""
    with tiny_sizes(seed):
        return EarlyTrial(seed, setup).run_and_count()
