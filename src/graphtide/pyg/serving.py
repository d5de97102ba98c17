"""`graphtide.serve`: a model and its graph inside this process, behind a client's methods.

One worker runs the real dataflow, a window for each write. So a row has the same bits as a
cluster's, and is never stale. Nothing is saved.

Ctrl-C may strike a caller's thread at any line, so that thread takes no lock and changes nothing.
It hands a write over in one step, and waits while another thread does the work.
"""

import threading
from collections import deque
from dataclasses import dataclass
from functools import partial
from typing import Self, Unpack

import numpy as np
import torch

from graphtide.client.asynchronous import Backlog
from graphtide.client.methods import Methods, Query, output_width
from graphtide.client.read.bundle import TIME, ReadResult
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.read.reader import CLOSED
from graphtide.client.shielding import shielded
from graphtide.dataflow.in_process import run_together
from graphtide.dataflow.ports import Audit, Offer
from graphtide.dataflow.worker import Worker
from graphtide.log.messages import Identity
from graphtide.log.writer import identity_of
from graphtide.metadata.topology import model_name
from graphtide.protocol.arrays import Float32s
from graphtide.protocol.batches import Batches
from graphtide.protocol.errors import InvalidInput, Unavailable
from graphtide.protocol.updates import Batch, encode, require_little_padding
from graphtide.pyg.exporter import Exported, checked, only_invalid_input
from graphtide.pyg.layout import batches_of
from graphtide.pyg.translation import Options


def serve(model: torch.nn.Module, example: object, **options: Unpack[Options]) -> "LocalClient":
    """Serve the model on the example's graph, where a vertex's id is its row number.

    It takes the options of `export`, and refuses what that refuses. It prints what it decided.
    """
    if example is None:
        raise InvalidInput("serve needs the graph to begin with: a Data, a HeteroData or a tuple")
    with only_invalid_input("serve the model"):
        exported = checked(model, example, options)
        graph = list(batches_of(exported.translation.layout.graph(), exported.model.schema))
    client = LocalClient(exported, graph)
    print(f"Serving {type(model).__name__}", *exported.translation.decisions, sep="\n  ")
    return client


class _Feed:
    """The batches that the worker has yet to publish. The example's come first."""

    def __init__(self, batches: list[Batch]) -> None:
        self.end = len(batches)
        self.unpublished = list(enumerate(batches, 1))
        self._position = 0

    def append(self, batch: Batch) -> None:
        self.unpublished.append((self.end + 1, batch))
        self.end += 1

    def seek(self, position: int) -> None:
        self._position = position

    def offer(self) -> Offer:
        return Offer(self.end, behind=False)

    def marks(self) -> list[Audit]:
        return []

    def peek(self, position: int) -> list[Batches]:
        return [
            Batches.of([each]) for each in self.unpublished if self._position < each[0] <= position
        ]

    def take(self, position: int) -> list[Batches]:
        batches, self._position = self.peek(position), position
        return batches

    def clock_at(self, position: int) -> int:
        return 0


@dataclass
class _Write:
    batch: Batch
    identity: Identity | None
    position: int = 0  # once it has one


class LocalClient(Methods[int, ReadResult]):
    """Made by `serve`. Any number of threads may share it, and take turns."""

    def __init__(self, exported: Exported, graph: list[Batch]) -> None:
        self.schema = exported.model.schema
        self.embedding_width = exported.model.output_width
        self.backlog = Backlog()
        self._model_name = model_name(exported.content)
        self._worker: Worker | None = Worker(exported.model, 0, 1, None)
        self._feed, self._start = _Feed(graph), len(graph)  # which is position 0
        self._writers: dict[str, dict[int, int]] = {}  # each one's positions, by sequence
        self._seen = MinPositions(1)
        self._lock = threading.Condition()
        self._handed_over: deque[_Write] = deque()
        self._needs_join, self._phase = True, ""
        self._ended = CLOSED  # why there is no worker, if there is none
        self._worker.on_phase = partial(setattr, self, "_phase")
        shielded(self._catch_up)

    def seen(self) -> str:
        """What this client has read so far, as a token to `adopt`."""
        return self._seen.encode()

    def adopt(self, seen: str) -> None:
        """From now on, never read anything older than the client that gave `seen` had read."""
        self._seen.adopt(seen)

    def close(self) -> None:
        """Forget the graph."""
        shielded(partial(self._end, CLOSED))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @property
    def _type_widths(self) -> tuple[int, ...]:
        return self.schema.type_widths

    def _write(
        self, batch: Batch, writer: str | None, sequence: int | None, timeout_s: float
    ) -> int:
        write = _Write(batch, identity_of(writer, sequence))
        require_little_padding(batch, self.schema)  # these refuse what a cluster's client would
        encode(batch)
        self._handed_over.append(write)
        shielded(self._catch_up)
        return write.position

    def _read(self, query: Query) -> ReadResult:
        is_typed = self.schema.is_typed
        width = output_width(query, self._type_widths, self.schema) if is_typed else None
        rows, position, clock = shielded(partial(self._read_rows, query))
        positions, stale = np.full(len(rows), position), np.zeros(len(rows), np.bool_)
        rows, clocks = np.ascontiguousarray(rows[:, :width]), np.full(len(rows), clock).view(TIME)
        return ReadResult(rows, positions, stale, self._model_name, clocks)

    def _read_rows(self, query: Query) -> tuple[Float32s, int, int]:
        least = max(query.at_least, self._seen[0]) + self._start
        with self._lock:
            if not self._lock.wait_for(lambda: self._catch_up().position >= least, query.timeout_s):
                raise Unavailable(f"no write has reached position {least - self._start}")
            rows, position = self._catch_up().read(query.ids)[1], self._feed.end - self._start
            self._seen.lift(0, position)
            return rows, position, self._catch_up().reader.clock

    def _catch_up(self) -> Worker:
        """Apply every write that has been handed over, in order."""
        with self._lock:
            if self._worker is None:
                self._handed_over.clear()
                raise Unavailable(self._ended)
            while self._handed_over:
                self._sequence(self._handed_over.popleft())
            try:
                self._run_windows(self._worker)
            except BaseException as error:
                if not self._phase.startswith("layer"):  # only rows can be computed again
                    self._end(f"a write failed half-way with {error!r}: call serve again")
                raise
            return self._worker

    def _sequence(self, write: _Write) -> None:
        write.position = following = self._feed.end + 1 - self._start
        if write.identity:
            known = self._writers.setdefault(write.identity.writer, {})
            write.position = known.setdefault(write.identity.sequence, following)
        if write.position == following:
            self._feed.append(write.batch)
            self._lock.notify_all()

    def _run_windows(self, worker: Worker) -> None:
        """After a window that failed, the worker recovers as in a cluster."""
        feed = self._feed
        if self._needs_join:
            run_together([worker.join(feed)])
        while worker.published != feed.end or self._needs_join:
            self._needs_join = True
            run_together([worker.window(feed)])
            self._needs_join = False
        feed.unpublished.clear()

    def _end(self, reason: str) -> None:
        with self._lock:
            self._worker, self._ended = None, reason
            self._lock.notify_all()
