"""Embeddings as of past moments, from a stream of events.

A window for each query would cost half a millisecond. So a worker takes the events a *block* at a
time. Before it does, the block is laid over its graph, and all threads answer the queries that fall
within it, each at its own moment. Where an overlay would be dear, the worker steps to that query.
See journal/replay-by-overlays.md.
"""

import time
from collections.abc import Iterator
from dataclasses import replace
from functools import partial

import numpy as np

from graphtide.dataflow.in_process import MemoryFeed, run_together
from graphtide.dataflow.overlays.blocks import BlockOverlay, EventBlock
from graphtide.dataflow.overlays.evaluation import Evaluator
from graphtide.dataflow.overlays.overlay import NEVER
from graphtide.dataflow.overlays.planning import NEEDS_ROOM, Reads
from graphtide.dataflow.overlays.publication import Base
from graphtide.dataflow.worker import Start, Tuning, Worker, hub_order_for
from graphtide.graph.naming import Naming
from graphtide.kernels.threads import Pool
from graphtide.model.weights import Model
from graphtide.protocol.arrays import Float32s, Floats, Int64s
from graphtide.protocol.batches import Batches
from graphtide.protocol.times import NO_TIME, NO_TIMES
from graphtide.protocol.updates import Updates, check

LEAST_BLOCK, LARGEST_BLOCK = 64, 1 << 13  # events
MOST_QUERIES = 1 << 14  # in a block
EVENTS_IN_A_WINDOW = 1 << 17  # at most, where there is no query
ARCS_FOR_A_QUERY = 1 << 17  # beyond which a window is cheaper

_SPARE_PATCHES = 1 << 18
_QUERIES_AT_ONCE = 64
_ADJUSTMENT = 1.25


class History:
    """A graph as of `clock`, and its `events`. Each is a batch of its own, with its own clock.

    Their positions count up, and their clocks never fall. With ids that are text, `naming` gives
    the engine's to the events, and must have given them to the graph and the queries.
    """

    def __init__(
        self,
        model: Model,
        start: Start | None,
        clock: int,
        events: Iterator[Batches],
        pool: Pool,
        tuning: Tuning | None = None,
        naming: Naming | None = None,
    ) -> None:
        self._naming = naming or Naming(model.schema)
        model = model._replace(schema=model.schema.without_text())
        self.steps = 0  # the times at which queries were answered without an overlay
        self._model, self._first_clock, self._unread, self._pool = model, clock, events, pool
        # An overlay starts from the totals of hubs alone, so it wants as many as a shard has.
        tuning = tuning or Tuning(hub_order_for(model, is_whole=False))
        self._worker, self._feed = Worker(model, 0, 1, start, tuning, pool=pool), MemoryFeed()
        nothing = check(Updates([], []), model.schema)
        self._held = Batches.singly(nothing, 1, NO_TIMES, model.schema)  # read, and not applied
        self._block = float(4 * LEAST_BLOCK)
        ids = 2 * LARGEST_BLOCK + MOST_QUERIES
        self._blocks = BlockOverlay(model, self._worker.graph, ids, _SPARE_PATCHES)
        self._evaluators = [Evaluator(model, ARCS_FOR_A_QUERY) for _ in range(pool.cores)]
        self._worker.graph.clock = clock
        run_together([self._worker.join(self._feed)])
        self._worker.graph.follow_ties(self._naming.table.collisions.ties)

    def answer(self, ids: Int64s, times: Int64s) -> Iterator[Float32s]:
        """The embeddings, some at a time. The times never fall, and are not before the graph's."""
        while len(ids):
            rows = self._answer_block(ids[:MOST_QUERIES], times[:MOST_QUERIES])
            ids, times = ids[len(rows) :], times[len(rows) :]
            yield rows

    def _answer_block(self, ids: Int64s, times: Int64s) -> Float32s:
        """The first of these queries. The block's size changes only the speed, and follows it."""
        began_s = time.perf_counter()
        self._advance(int(times[0]))
        windows_s, size = time.perf_counter() - began_s, int(self._block)
        block = self._before(int(times[-1]), size + 1)
        if len(block) > size:
            times = times[: times.searchsorted(block.clocks[size], "right")]
            block = self._before(int(times[-1]), size)
        if times[0] == times[-1]:
            return self._step(ids[: len(times)], int(times[0]))
        began_s = time.perf_counter()
        embeddings, unanswered = self._lay_over(block, ids[: len(times)], times)
        is_too_large = time.perf_counter() - began_s > 2 * windows_s or len(embeddings) < len(times)
        self._block *= 1 / _ADJUSTMENT if is_too_large else _ADJUSTMENT
        self._block = min(max(self._block, LEAST_BLOCK), LARGEST_BLOCK)
        for some in np.split(unanswered, np.flatnonzero(np.diff(times[unanswered])) + 1):
            if len(some):
                embeddings[some] = self._step(ids[some], int(times[some[0]]))
        return embeddings

    def _step(self, ids: Int64s, clock: int) -> Float32s:
        self._advance(clock)
        self.steps += 1
        return self._worker.read(ids)[1]

    def _before(self, clock: int, most: int) -> Batches:
        """The next events that are earlier than this, up to so many."""
        while not self._held or (len(self._held) < most and self._held.clocks[-1] < clock):
            if (more := next(self._unread, None)) is None:
                break
            more = replace(more, updates=self._naming.resolved(more.updates))
            self._worker.graph.follow_ties(self._naming.table.collisions.ties)
            self._held = Batches.join([self._held, more]) if self._held else more
        if not (held := self._held):
            return held
        after = int(held.positions[0]) - 1
        return held.between(after, after + min(most, int(held.clocks.searchsorted(clock))))

    def _advance(self, clock: int) -> None:
        """Have the worker publish all the events before this time, with its clock there."""
        worker, has_times, is_done = self._worker, self._model.schema.has_times, False
        while not is_done:
            events = self._before(clock, EVENTS_IN_A_WINDOW)
            is_done = len(events) < EVENTS_IN_A_WINDOW
            if events:
                self._held = self._held.between(int(events.positions[-1]), NEVER)
            elif worker.published is not None and not (has_times and worker.clock < clock):
                return
            self._feed.extend(self._as_logged(events))
            self._feed.append(None, clock if has_times and is_done else NO_TIME)
            while worker.published != self._feed.end:
                run_together([worker.window(self._feed)])
            self._feed.forget()

    def _as_logged(self, events: Batches) -> Batches:
        if not self._model.schema.has_times:
            return replace(events, clocks=NO_TIMES)
        return events.at(np.maximum(events.clocks, self._first_clock))

    def _lay_over(self, block: Batches, ids: Int64s, times: Int64s) -> tuple[Float32s, Int64s]:
        """The rows of the first queries, and the places of those among them that are missing."""
        clocks, moments = np.unique(times, return_inverse=True)
        firsts, block = clocks.searchsorted(block.clocks, "right"), self._as_logged(block)
        with self._worker.publication.visit() as base:
            assert base is not None
            base = base.with_ties(self._naming.table.collisions.ties)
            laid = self._blocks.lay(
                base, EventBlock(block.updates, block.clocks, firsts, clocks), ids
            )
            events, count = laid.events, int(moments.searchsorted(laid.moments))
            rows = np.full(count, NEEDS_ROOM)
            reads = Reads(laid.vertices[:count], moments[:count], rows)
            embeddings = np.empty((count, self._model.output_width), np.float32)
            starts = iter(
                range(0, count, size := min(_QUERIES_AT_ONCE, -(-count // self._pool.cores)))
            )
            task = partial(self._evaluate, base, events.features, reads, embeddings, starts, size)
            self._pool.run([task] * self._pool.cores)
        return embeddings, np.flatnonzero(rows < 0)

    def _evaluate(
        self,
        base: Base,
        features: Floats,
        reads: Reads,
        embeddings: Float32s,
        starts: Iterator[int],
        size: int,
        thread: int,
    ) -> None:
        evaluate = partial(self._evaluators[thread].evaluate, base, self._blocks.overlay, features)
        for first in starts:
            stop = min(first + size, len(embeddings))
            while first < stop:
                some = slice(first, stop)
                own = Reads(reads.vertices[some], reads.moments[some], reads.rows[some])
                first += evaluate(own, embeddings[some])
