"""One exchange among all workers, as a pipeline of bounded stages. It has no sockets of its own.

    send --- links to other groups ---> hand on --- links within the group ---> take in

A replica of one group has no middle stage. Each stage runs *jobs* on the pool's threads, and queues
the chunks that they make for its links. All stages run at once, for all of a round's *channels*.

A stage begins no job while it holds too many bytes, or while the next stage has one waiting. And a
link is not read while the stage that it leads to has a job waiting. That bounds every buffer.

It cannot deadlock. A link carries only one hop, so whatever waits, waits for a later stage, here or
on a peer, and the last stage waits for nobody. So the links' own backpressure needs no credits.

A stage ends its links only after all links into it have ended. So every worker hears, at first or
second hand, from every other, and each round is also a barrier.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeVar

import numpy as np

from graphtide.dataflow.exchange.grid import Grid
from graphtide.dataflow.ports import Garbled
from graphtide.kernels.threads import Pool, Task
from graphtide.protocol.arrays import Bytes

T = TypeVar("T")
Addressed = Sequence[tuple[int, Bytes]]  # chunks of 1 to `MAX_CHUNK_BYTES`, each with its worker

HELD_BYTES = 16 << 20  # for each core. A stage that has so much unsent begins no further job
WORTH_SENDING_BYTES = 96 << 10  # a message costs far more than a byte, so less waits for more
WORTH_TAKING_BYTES = 384 << 10  # and so does a job for chunks that have arrived

_JOBS_FOR_A_HELPER = 2  # in each stage, so that a helper never waits to be given the next
_CORES_TO_SPARE_ONE = 4  # with fewer, the thread that serves the links has to compute too


class Chunk(NamedTuple):
    """What a link carries."""

    channel: int
    data: Bytes  # aligned to 8 bytes when it is received


END = Chunk(0, np.zeros(0, np.uint8))  # a worker's last to each peer, and the only empty one


class Job(NamedTuple):
    """Work for a stage, which makes chunks for the next."""

    task: Task[Addressed]
    is_small: bool = False  # not worth waking a thread for
    waits: bool = False  # until the stage's earlier jobs have ended


class Channel(Protocol):
    """One kind of message. No method may take long: that is what their jobs are for."""

    def send(self) -> Iterable[Job]:
        """Jobs that make this worker's own chunks: for its carriers, or else for the members."""

    def carry(self, sender: int, data: Bytes) -> Iterable[Job]:
        """Jobs that make chunks for the members, of this one and of any that were kept."""

    def carry_rest(self) -> Iterable[Job]:
        """The same, once nothing more will come."""

    def take(self, sender: int, data: Bytes) -> Iterable[Job]:
        """Jobs that take in a chunk for this worker, and make none. It may keep that, too."""

    def take_rest(self) -> Iterable[Job]:
        """The same, once nothing more will come."""


@dataclass
class _Output:
    """The chunks of one job. They may share their memory, which is then held until the last."""

    size_bytes: int
    unsent: int = 0


class _Stage:
    """It hears from the workers `sources`, and sends to `destinations`. Both include this one."""

    def __init__(self, sources: Iterable[int], destinations: Sequence[int]) -> None:
        self.sources = set(sources)  # that have not ended
        self.destinations = destinations
        self.waiting: deque[tuple[int, Job]] = deque()  # each with its channel
        self.running: dict[Future[Addressed], int] = {}
        self.held_bytes = 0
        self.is_over = False
        self.next: _Stage | None = None


class Round:
    """All workers take the same rounds, with the same channels. One thread calls every method.

    The runner moves each chunk once, in order for each pair of workers, until `is_over` and it has
    sent every `END`. If it cannot, it drops the round and the iterator that made it, and all
    workers join a new epoch.

    `spare_work` is asked for a task whenever the worker would be idle, from when it has made all
    of its own chunks until the last has arrived. Those tasks run one at a time.
    """

    def __init__(
        self,
        grid: Grid,
        channels: Sequence[Channel],
        pool: Pool | None = None,
        spare_work: Callable[[], Task[None] | None] = lambda: None,
    ) -> None:
        """Without a pool, the calling thread runs each job at once."""
        self.grid, self.channels, self.pool = grid, channels, pool
        self.wake: Callable[[], None] = lambda: None  # called by any thread, when a job has ended
        self._cores = pool.cores if pool else 1
        hops = [grid.carrier_peers, grid.members] if grid.has_carriers else [grid.members]
        self._stages = list(map(_Stage, [(), *hops], [*hops, ()]))
        for stage, following in zip(self._stages, self._stages[1:], strict=False):
            stage.next = following
        self._senders = {peer: stage for stage in self._stages for peer in stage.destinations}
        self._outboxes: dict[int, deque[tuple[Chunk, _Output]]] = defaultdict(deque)
        self._unannounced_bytes: dict[int, int] = {}
        self._due: list[int] = []
        self._spare_work = spare_work
        self._spare: Future[None] | None = None
        self._has_begun = False

    @property
    def is_over(self) -> bool:
        """Whether all has been taken in, and every `END` is among the chunks to be sent."""
        return self._stages[-1].is_over and not self._spare

    @property
    def is_computing(self) -> bool:
        """Whether the pool has a task of this round."""
        return bool(self._spare) or any(stage.running for stage in self._stages)

    def advance(self) -> list[int]:
        """Go as far as is possible without waiting. Returns the peers to ask `next_chunk` for.

        Call it again after any other method, and after `wake`. It raises what a job has raised.
        """
        if not self._has_begun:
            self._has_begun = True
            for number, channel in enumerate(self.channels):
                self._stages[0].waiting += ((number, job) for job in channel.send())
        while sum(map(self._advance_stage, self._stages)):
            pass
        if self._spare and self._spare.done():
            self._spare.result()
            self._spare = None
        due, self._due = self._due, []
        return due

    def begin_spare_work(self) -> None:
        """For when no link can go on. So a worker that others wait for loses no time to it."""
        if self._spare or not self._stages[0].is_over or not self._stages[-1].sources:
            return
        has_free_threads = sum(len(stage.running) for stage in self._stages) <= self._cores // 2
        if has_free_threads and (task := self._spare_work()):
            self._spare = self._submit(task)

    def work(self) -> bool:
        """Run a task on this thread if the worker cannot spare it, and say whether it has."""
        return self._cores < _CORES_TO_SPARE_ONE and self.help()

    def help(self) -> bool:
        """Run a task that no helper has begun, and say whether there was one."""
        return self.pool is not None and self.pool.run_next()

    def next_chunk(self, peer: int) -> Chunk | None:
        """After None there is no more until `advance` names the peer again."""
        if not (outbox := self._outboxes[peer]):
            self._unannounced_bytes.pop(peer, None)
            return None
        chunk, output = outbox.popleft()
        output.unsent -= 1
        if output.unsent == 0:
            self._senders[peer].held_bytes -= output.size_bytes
        return chunk

    def has_room(self, peer: int) -> bool:
        """Whether to read from this peer. A chunk that has been begun may still be received."""
        stage = self._senders[peer].next
        return stage is not None and not stage.waiting

    def receive(self, peer: int, chunk: Chunk) -> None:
        """Take over a chunk and its memory."""
        self._accept(self._senders[peer], peer, chunk)

    def _accept(self, previous: _Stage, sender: int, chunk: Chunk) -> None:
        stage, (number, data) = previous.next, chunk
        assert stage is not None
        if number >= len(self.channels):
            raise Garbled("a chunk is for a channel that the round does not have")
        if len(data):
            channel = self.channels[number]
            jobs = channel.carry(sender, data) if stage.next else channel.take(sender, data)
            stage.waiting += ((number, job) for job in jobs)
            return
        stage.sources.remove(sender)
        if not stage.sources:
            for number, channel in enumerate(self.channels):
                jobs = channel.carry_rest() if stage.next else channel.take_rest()
                stage.waiting += ((number, job) for job in jobs)

    def _advance_stage(self, stage: _Stage) -> bool:
        """Take one step, and say whether there was one."""
        for future in stage.running:
            if future.done():
                self._queue(stage, stage.running.pop(future), future.result())
                return True
        if stage.waiting and self._may_begin(stage, stage.waiting[0][1]):
            channel, job = stage.waiting.popleft()
            if job.is_small or not self.pool:
                self._queue(stage, channel, job.task(0))
            else:
                stage.running[self._submit(job.task)] = channel
            return True
        if stage.is_over or stage.sources or stage.waiting or stage.running:
            return False
        stage.is_over = True
        self._end(stage)
        return True

    def _may_begin(self, stage: _Stage, job: Job) -> bool:
        most_running = 0 if job.waits else _JOBS_FOR_A_HELPER * (self._cores - 1)
        has_room = stage.held_bytes < HELD_BYTES * self._cores
        is_held_up = stage.next is not None and bool(stage.next.waiting)
        return len(stage.running) <= most_running and has_room and not is_held_up

    def _submit(self, task: Task[T]) -> Future[T]:
        assert self.pool is not None
        future, wake = self.pool.submit(task), self.wake
        if self._cores > 1:
            future.add_done_callback(lambda _: wake())  # with `self` in it, it would be a cycle
        return future

    def _queue(self, stage: _Stage, channel: int, chunks: Addressed) -> None:
        if stage.next is None:
            return
        output, unannounced = _Output(sum(len(data) for _, data in chunks)), self._unannounced_bytes
        for peer, data in chunks:
            if peer == self.grid.index:
                self._accept(stage, peer, Chunk(channel, data))
                continue
            self._outboxes[peer].append((Chunk(channel, data), output))
            output.unsent += 1
            unannounced[peer] = unannounced.get(peer, 0) + len(data)
        stage.held_bytes += output.size_bytes * (output.unsent > 0)
        # A stage that is full makes no more for these chunks to wait for.
        least_bytes = 1 if stage.held_bytes >= HELD_BYTES * self._cores else WORTH_SENDING_BYTES
        for peer in stage.destinations:
            if unannounced.get(peer, 0) >= least_bytes:
                del unannounced[peer]
                self._due.append(peer)

    def _end(self, stage: _Stage) -> None:
        ending = END, _Output(0, len(stage.destinations))
        for peer in stage.destinations:
            if peer == self.grid.index:
                self._accept(stage, peer, END)
            else:
                self._outboxes[peer].append(ending)
                self._due.append(peer)


def carrying(
    main: Generator[Round, None, T], *others: Iterator[Round]
) -> Generator[Round, None, T]:
    """Join exchanges of one round each, none of which needs another. It returns what `main` does.

    A round waits for everyone, however little it carries.
    """
    rounds = [next(exchange) for exchange in (main, *others)]
    channels = [channel for each in rounds for channel in each.channels]
    yield Round(rounds[0].grid, channels, next((each.pool for each in rounds if each.pool), None))
    for other in others:
        yield from other
    return (yield from main)
