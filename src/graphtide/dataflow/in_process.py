"""Running the dataflow inside one process, with no log and no sockets."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from itertools import zip_longest

import numpy as np

from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.ports import Audit, Offer
from graphtide.dataflow.worker import Worker
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.batches import Batches
from graphtide.protocol.times import NO_TIME
from graphtide.protocol.updates import Batch


class MemoryFeed:
    """A `Feed` of whatever its owner appends. It gives out the positions."""

    def __init__(self) -> None:
        self.end = self._position = 0
        self._runs: list[Batches] = []
        self._clocks = [NO_TIME]  # at the last positions

    @property
    def clock(self) -> int:
        """At the end."""
        return self._clocks[-1]

    def append(self, batch: Batch | None, clock: int) -> None:
        """One more position. The clock there is this one, unless that would take it back."""
        clock = max(self.clock, clock)
        if batch is None:
            self.end += 1
            self._clocks.append(clock)
        else:
            one = Batches.of([(0, batch)])
            self.extend(one if clock == NO_TIME else one.at(clock))

    def extend(self, batches: Batches) -> None:
        """If edges have times, these have their clocks."""
        self._runs.append(replace(batches, positions=self.end + 1 + np.arange(len(batches))))
        self._clocks += batches.clocks.tolist()
        self.end += len(batches)

    def forget(self) -> None:
        """All has been published, so no batch will be asked for again."""
        self._runs, self._clocks = [], [self.clock]

    def seek(self, position: int) -> None:
        self._position = position

    def offer(self) -> Offer:
        return Offer(self.end, behind=False)

    def marks(self) -> list[Audit]:
        return []

    def peek(self, position: int) -> list[Batches]:
        return [run for each in self._runs if (run := each.between(self._position, position))]

    def take(self, position: int) -> list[Batches]:
        runs, self._position = self.peek(position), position
        return runs

    def clock_at(self, position: int) -> int:
        behind = self.end - position
        return self._clocks[~behind] if behind < len(self._clocks) else NO_TIME

    def is_ahead_at(self, position: int) -> bool:
        return False


class OneAtATime(MemoryFeed):
    """A feed that offers one batch at a time, and has an audit after the last. Its clock is 0."""

    def __init__(self, batches: list[Batch]) -> None:
        super().__init__()
        for batch in batches:
            self.append(batch, 0)

    def offer(self) -> Offer:
        return Offer(min(self._position + 1, self.end), behind=False)

    def marks(self) -> list[Audit]:
        return [Audit(self.end, 0, 1)]


def run_together(workers: Sequence[Iterator[Round]]) -> None:
    """Carry out the rounds of a whole replica, given in the order of its workers."""
    for rounds in zip_longest(*workers):
        while not all(exchange.is_over for exchange in rounds):
            for sender, exchange in enumerate(rounds):
                exchange.help()
                for peer in exchange.advance():
                    while chunk := exchange.next_chunk(peer):
                        rounds[peer].receive(sender, chunk)


def embed(model: Model, batches: list[Batch], ids: Int64s) -> Float32s:
    """The embeddings of `ids` after a lone worker has taken these batches, one in each window."""
    worker, feed = Worker(model, 0, 1, None), OneAtATime(batches)
    run_together([worker.join(feed)])
    while worker.published != len(batches):
        run_together([worker.window(feed)])
    return worker.read(ids)[1]
