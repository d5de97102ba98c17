"""Running the dataflow inside one process, with no log and no sockets."""

from collections.abc import Iterator, Sequence
from itertools import zip_longest

from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.ports import Audit, Offer
from graphtide.dataflow.worker import Worker
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Int64s
from graphtide.protocol.batches import Batches
from graphtide.protocol.updates import Batch


class OneAtATime:
    """A feed that offers one batch at a time, and has an audit after the last. Its clock is 0."""

    def __init__(self, batches: list[Batch]) -> None:
        self._batches = batches
        self._position = 0

    def seek(self, position: int) -> None:
        self._position = position

    def offer(self) -> Offer:
        return Offer(min(self._position + 1, len(self._batches)), behind=False)

    def marks(self) -> list[Audit]:
        return [Audit(len(self._batches), 0, 1)]

    def peek(self, position: int) -> list[Batches]:
        held = enumerate(self._batches[self._position : position], self._position + 1)
        return [Batches.of([each]).at(0) for each in held]

    def take(self, position: int) -> list[Batches]:
        batches, self._position = self.peek(position), position
        return batches

    def clock_at(self, position: int) -> int:
        return 0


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
