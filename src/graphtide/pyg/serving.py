"""`graphtide.serve`: a model and its graph inside this process, behind a client's methods.

One worker runs the real dataflow. So a row has the same bits as a cluster's, and is never stale.
Nothing is saved. A real clock is looked at by each call, so edges expire while nobody writes, with
no thread to do it. Once writes have proved frequent, small ones share a window (`HeldWrites`).

Ctrl-C may strike a caller's thread at any line, so that thread takes no lock and changes nothing.
It hands a write over in one step, and waits while another thread does the work.
A fork waits until no such thread is at work, so that the child has a whole graph of its own.
"""

import os
import threading
import time
import weakref
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Self, TypeVar, Unpack, get_args

import numpy as np
import torch

from graphtide.client.asynchronous import Backlog
from graphtide.client.feed.paging import PAUSE_S
from graphtide.client.feed.sent_rows import (
    Changing,
    FeedQuery,
    FeedSource,
    Pages,
    SentRows,
    changes_from,
)
from graphtide.client.methods import Methods, Query, output_width
from graphtide.client.read.bundle import ReadResult, result_at
from graphtide.client.read.inspection import EdgesResult, FeaturesResult, edges_result
from graphtide.client.read.min_positions import MinPositions
from graphtide.client.read.reader import CLOSED
from graphtide.client.shielding import shielded
from graphtide.dataflow.in_process import MemoryFeed, run_together
from graphtide.dataflow.overlays.assuming import Assumer
from graphtide.dataflow.overlays.held_writes import HeldWrites
from graphtide.dataflow.overlays.publication import Base
from graphtide.dataflow.serving.inspection import stored_edges, stored_features, with_whole_features
from graphtide.dataflow.worker import Worker
from graphtide.log.messages import Identity
from graphtide.log.writer import identity_of
from graphtide.metadata.topology import model_name
from graphtide.protocol.arrays import Float32s
from graphtide.protocol.errors import InvalidInput, OutcomeUnknown, Overloaded, Unavailable
from graphtide.protocol.model_names import unknown_model
from graphtide.protocol.pages import MAX_PAGE_BYTES, NEVER, FeedPage, PageCursor, PageRequest
from graphtide.protocol.queries import MAX_QUESTION_IDS
from graphtide.protocol.schema import ClockMode
from graphtide.protocol.table_names import KnownTables, require_serving, tables_name
from graphtide.protocol.text_ids import NO_WORDS
from graphtide.protocol.times import MOST_AHEAD_MS, NO_TIME, TICK_MS, refuse_far_ahead, time_text
from graphtide.protocol.updates import Batch, encode, require_little_padding
from graphtide.pyg.exporter import Exported, checked, only_invalid_input
from graphtide.pyg.layout import batches_of
from graphtide.pyg.translation import ExportOptions
from graphtide.pyg.vertex_ids import GivenIds, VertexIds

# Loading the kernels of overlays takes as long as so many windows, and compiling them far longer.
WINDOWS_BEFORE_HOLDING = 100
CELLS_IN_A_PAGE = 1 << 21  # of a feed. Other calls wait meanwhile

T = TypeVar("T")

_BUSY = "other calls have kept the graph busy for {:g} s"


def serve(
    model: torch.nn.Module,
    example: object,
    *,
    clock: ClockMode = "real",
    ids: GivenIds | None = None,
    **options: Unpack[ExportOptions],
) -> "LocalClient":
    """Serve the model on the example's graph, where a vertex's id is its row number.

    With `ids` it is that row of those: text or integers, and with types a dict of those.
    It takes the options of `export`, and refuses what that refuses. It prints what it decided.
    With `keep`, the `clock` follows real time. A "manual" one starts at the example's latest
    `edge_time`, and moves only by `advance_clock`.
    """
    if example is None:
        raise InvalidInput("serve needs the graph to begin with: a Data, a HeteroData or a tuple")
    if clock not in get_args(ClockMode):
        raise InvalidInput(f'the clock must be "real" or "manual", not {clock!r}')
    if clock == "manual" and options.get("keep") is None:
        raise InvalidInput("without keep=, edges have no times and there is no clock to set")
    with only_invalid_input("serve the model"):
        own = VertexIds(ids)
        options["text_ids"] = own.with_text_ids(options.get("text_ids"))
        exported = checked(model, example, options)
        layout = exported.translation.layout
        graph = list(batches_of(layout.graph(), exported.model.schema, layout.times(), own))
    client = LocalClient(exported, graph, clock)
    lines = *exported.translation.decisions, *client._describe_clock()
    print(f"Serving {type(model).__name__}", *lines, sep="\n  ")
    return client


def _real_time() -> int:
    return time.time_ns() // 1_000_000


def _first_clock(graph: list[Batch], mode: ClockMode | None) -> int:
    latest = max((int(batch.time.max(initial=NO_TIME)) for batch in graph), default=NO_TIME)
    if mode != "real":
        return max(0, latest) if mode else NO_TIME
    if latest > (now := _real_time()) + MOST_AHEAD_MS:
        raise InvalidInput(
            f"the example has an edge_time of {time_text(latest)}, which is over a day ahead. It "
            "must be in Unix seconds. Note that ToUndirected adds up the times of edges that it "
            'merges, unless it is given reduce="max"'
        )
    return now


@dataclass(eq=False)
class _Write:
    batch: Batch | None  # or else it only moves the clock
    identity: Identity | None
    clock: int = NO_TIME  # at least
    position: int = 0  # once it has one


class LocalClient(Methods[int, ReadResult, EdgesResult, FeaturesResult, Changing]):
    """Made by `serve`. Any number of threads may share it, and take turns."""

    def __init__(self, exported: Exported, graph: list[Batch], clock: ClockMode) -> None:
        self.schema = exported.model.schema
        self._clock_mode = clock if self.schema.has_times else None
        self.embedding_width = exported.model.output_width
        self.backlog = Backlog()
        self._model, self._model_name = exported.model, model_name(exported.content)
        self._worker: Worker | None = Worker(exported.model, 0, 1, None)
        self._feed, first_clock = MemoryFeed(), _first_clock(graph, self._clock_mode)
        for batch in (*graph, None):
            self._feed.append(batch, first_clock)
        self._start = self._feed.end  # which is position 0
        self._writers: dict[str, dict[int, int]] = {}  # each one's positions, by sequence
        self._seen = MinPositions(1)
        self._lock = threading.Condition()
        self._handed_over: deque[_Write] = deque()
        self._held: HeldWrites | None = None
        self._needs_join, self._phase = True, ""
        self._ended = CLOSED  # why there is no worker, if there is none
        self._worker.on_phase = partial(setattr, self, "_phase")
        self._is_writing = False
        self._reading: Query | None = None
        _clients.add(self)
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
        self,
        batch: Batch,
        writer: str | None,
        sequence: int | None,
        timeout_s: float,
        tables: str | None,
    ) -> int:
        write = _Write(batch, identity_of(writer, sequence), self._now())
        require_little_padding(batch, self.schema)  # these refuse what a cluster's client would
        self._require_own_tables(batch, tables)
        if self._clock_mode == "real":
            refuse_far_ahead(batch.time, write.clock)
        return self._hand_over(write, timeout_s)

    def _advance_clock(self, time_ms: int, timeout_s: float) -> int:
        if self._clock_mode != "manual":
            return super()._advance_clock(time_ms, timeout_s)
        return self._hand_over(_Write(None, None, time_ms), timeout_s)

    def _now(self) -> int:
        """The clock that the next position would have."""
        return max(self._feed.clock, _real_time() if self._clock_mode == "real" else NO_TIME)

    def _describe_clock(self) -> list[str]:
        if not (self._clock_mode and self._worker):
            return []
        lines = [f"clock: {self._clock_mode}, at {time_text(self._feed.clock)}"]
        if too_old := self._worker.counters.too_old_edges:
            advice = '. For data of the past, pass clock="manual"' * (self._clock_mode == "real")
            lines.append(f"{too_old:,} of the example's edges were already too old{advice}")
        return lines

    def _hand_over(self, write: _Write, timeout_s: float) -> int:
        def apply() -> int:
            self._catch_up()
            return write.position

        def if_late() -> int | None:
            try:
                self._handed_over.remove(write)
            except ValueError:  # It has been taken, so any later read comes after it.
                return write.position or None
            if write.identity:  # under which another attempt may have been applied
                raise OutcomeUnknown(write.identity.writer, write.identity.sequence)
            raise Overloaded(_BUSY.format(timeout_s))

        self._handed_over.append(write)
        return shielded(apply, timeout_s, if_late)

    def _require_own_tables(self, batch: Batch, tables: str | None) -> None:
        known = KnownTables(self.schema, tables_name(self.schema), tables)
        require_serving(self.schema, known, encode(batch))

    def _read(self, query: Query) -> ReadResult:
        if query.assuming and query.tables:
            self._require_own_tables(query.assuming, query.tables)
        is_typed = self.schema.is_typed
        width = output_width(query, self._type_widths, self.schema) if is_typed else None
        rows, position, clock = self._look(query, partial(self._rows, query), self._read_held)
        return result_at(np.ascontiguousarray(rows[:, :width]), position, clock, self._model_name)

    def _read_held(self, query: Query, worker: Worker) -> Float32s | None:
        """None unless the query can be answered while writes are held."""
        if not self._held or query.assuming is not None or worker.published == self._feed.end:
            return None
        with self._ending_on_failure(), worker.publication.visit() as base:
            assert base is not None
            return self._held.read(base, query.ids, self._feed.clock)

    def _rows(self, query: Query, worker: Worker, base: Base) -> Float32s:
        if (batch := query.assuming) is None or not len(query.ids):
            return worker.read(query.ids)[1]
        if self._clock_mode == "real":
            refuse_far_ahead(batch.time, base.clock)
        batch = with_whole_features(base, worker.graph, batch)
        starts = range(0, len(query.ids), MAX_QUESTION_IDS)
        pieces = (query.ids[first : first + MAX_QUESTION_IDS] for first in starts)
        return np.concatenate([self._assumer.read(base, ids, batch) for ids in pieces])

    @cached_property
    def _assumer(self) -> Assumer:
        assert self._worker is not None
        return Assumer(self._model, self._worker.graph.names)

    def _edges(self, query: Query, limit: int) -> EdgesResult:
        found, position, _ = self._look(
            query, lambda worker, base: stored_edges(base, worker.graph, query.ids, limit)
        )
        return edges_result([found], position, limit, self.schema)

    def _features(self, query: Query, width: int) -> FeaturesResult:
        features, position, _ = self._look(
            query, lambda worker, base: stored_features(base, worker.graph, query.type, query.ids)
        )
        return FeaturesResult(features, np.full(len(features), position))

    def _changes(self, query: FeedQuery) -> Changing:
        looking = Query(NO_WORDS, query.type, 0, query.timeout_s)
        width = self._type_widths[query.type] if self.schema.is_typed else self.embedding_width
        cursor, caught_up_at = PageCursor(), NEVER

        def make_page(worker: Worker, _: Base) -> FeedPage:
            worker.pager.is_listened_to = True
            request = PageRequest(cursor, query.type, MAX_PAGE_BYTES, time.monotonic())
            made = worker.page(request, CELLS_IN_A_PAGE)
            assert made is not None
            return made[0]

        def fetch() -> Pages:
            nonlocal cursor, caught_up_at
            if caught_up_at == self._feed.end:
                time.sleep(PAUSE_S)
            page = self._look(looking, make_page)[0]
            cursor, caught_up_at = page.cursor, page.through
            return FeedSource(self._model_name, None, width), {0: page.since(self._start)}

        return changes_from(SentRows(query, self.schema), fetch)

    def _look(
        self,
        query: Query,
        look: Callable[[Worker, Base], T],
        quick_look: Callable[[Query, Worker], T | None] = lambda *_: None,
    ) -> tuple[T, int, int]:
        """What is found once the query's position is reached, and the position and clock.

        Unless `quick_look` finds it, `look` is called with no write held.
        """
        if query.model not in (None, self._model_name):
            raise unknown_model(query.model, [self._model_name])
        feed = self._feed

        def once_there() -> tuple[T, int, int]:
            least = max(query.at_least, self._seen[0]) + self._start
            with self._lock:
                worker = self._lock.wait_for(partial(if_at, least), query.timeout_s)
                if not worker:
                    raise Unavailable(f"no write has reached position {least - self._start}")
                self._seen.lift(0, feed.end - self._start)
                self._reading = query
                try:
                    return find(worker), feed.end - self._start, feed.clock
                finally:
                    self._reading = None

        def if_at(position: int) -> Worker | None:
            worker = self._catch_up()
            return worker if feed.end >= position else None

        def find(worker: Worker) -> T:
            if (found := quick_look(query, worker)) is not None:
                return found
            self._run_windows(worker)
            with worker.publication.visit() as base:
                assert base is not None
                return look(worker, base)

        def if_late() -> None:
            if self._is_writing or (self._reading or query) is not query:
                raise Unavailable(_BUSY.format(query.timeout_s))

        return shielded(once_there, query.timeout_s, if_late)

    def _catch_up(self) -> Worker:
        """Give each write that has been handed over its position, and apply it or hold it."""
        with self._lock:
            if self._worker is None:
                self._handed_over.clear()
                raise Unavailable(self._ended)
            self._is_writing = bool(self._handed_over)
            for write in iter(self._take, None):
                self._sequence(write)
            if (now := self._now()) >= self._feed.clock + TICK_MS:
                self._append(None, now)
            try:
                if self._needs_join or not self._held or self._held.is_window_due:
                    self._run_windows(self._worker)
            finally:
                self._is_writing = False
            return self._worker

    def _take(self) -> _Write | None:
        try:
            return self._handed_over.popleft()
        except IndexError:  # a caller may take its own back at any moment
            return None

    def _sequence(self, write: _Write) -> None:
        position = following = self._feed.end + 1 - self._start
        if write.identity:
            known = self._writers.setdefault(write.identity.writer, {})
            position = known.setdefault(write.identity.sequence, following)
        write.position = position
        if position == following:
            self._append(write.batch, write.clock)
            self._lock.notify_all()

    def _append(self, batch: Batch | None, clock: int) -> None:
        self._feed.append(batch, clock)
        held, self._held = self._held, None  # so that it is not used if it fails to take this one
        if held:
            held.add(batch, self._feed.clock)
        self._held = held

    def _run_windows(self, worker: Worker) -> None:
        """After a window that failed, the worker recovers as in a cluster."""
        feed = self._feed
        with self._ending_on_failure():
            if self._needs_join:
                run_together([worker.join(feed)])
            while worker.published != feed.end or self._needs_join:
                self._needs_join = True
                run_together([worker.window(feed)])
                self._needs_join = False
        feed.forget()
        if self._held:
            self._held.clear()
        elif worker.counters.windows > WINDOWS_BEFORE_HOLDING and not self.schema.text_types:
            self._held = HeldWrites(self._model, worker.graph)

    @contextmanager
    def _ending_on_failure(self) -> Iterator[None]:
        """Around all that changes the worker. A look at what will expire changes its deadlines."""
        try:
            yield
        except BaseException as error:
            if not self._phase.startswith("layer"):  # only rows can be computed again
                self._end(f"a write failed half-way with {error!r}: call serve again")
            raise

    def _end(self, reason: str) -> None:
        with self._lock:
            self._worker, self._held, self._ended = None, None, reason
            self._lock.notify_all()


_clients = weakref.WeakSet[LocalClient]()
_forking = threading.local()


def _before_fork() -> None:
    _forking.held = []
    for client in sorted(_clients, key=id):
        client._lock.acquire()
        _forking.held.append(client)


def _after_fork(is_child: bool) -> None:
    while _forking.held:
        client = _forking.held.pop()
        if is_child:  # which has none of the threads that were waiting
            client._lock, client._handed_over = threading.Condition(), deque()
        else:
            client._lock.release()


os.register_at_fork(
    before=_before_fork,
    after_in_parent=partial(_after_fork, False),
    after_in_child=partial(_after_fork, True),
)
