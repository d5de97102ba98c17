"""The dataflow thread: the only one that changes a worker's state.

It runs window after window over the mesh it is given, rests between them, and gives time to the
chores. Other threads only read from the worker: its published view, and numbers.
"""

import asyncio
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import contextmanager
from functools import partial
from itertools import islice
from typing import NoReturn

from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.worker import Worker
from graphtide.graph.edge_count import EdgeCounter
from graphtide.graph.statistics import fullness, hub_texts, largest_hubs
from graphtide.log.feed import LogFeed
from graphtide.log.graph_outline import MOST_LISTED, PartitionOutline
from graphtide.metadata.worker_status import Timings
from graphtide.metadata.worker_totals import JOIN, REST, Traffic
from graphtide.node import tuning
from graphtide.node.exchange.mesh import Mesh
from graphtide.node.worker import budget
from graphtide.node.worker.chores import Chores
from graphtide.node.worker.dumps import Dumps
from graphtide.node.worker.phases import PhaseTimer
from graphtide.node.worker.priority import DataflowThread
from graphtide.node.worker.setbacks import SETBACK_S, Setbacks
from graphtide.node.worker.write_costs import WriteCosts

RECENT_WINDOWS = 32
LONGEST_HOLD_S = 0.05
HUBS_LISTED = 8
HUBS_INTERVAL_S = 2.0
# With nothing new in its feed a worker still opens a window this often, for a peer may want one.
IDLE_WINDOW_INTERVAL_S = 0.25
SWEEPING_PAUSE_S = 0.002

logger = logging.getLogger(__name__)


class Driver:
    """Drives `worker` on `thread`."""

    def __init__(
        self,
        worker: Worker,
        feed: LogFeed | EmptyFeed,
        thread: DataflowThread,
        on_published: Callable[[], None],
        dumps: Dumps,
    ) -> None:
        self.worker = worker
        self.feed = feed
        self.timings = Timings()
        self.traffic = Traffic()
        self.timer = PhaseTimer(thread.native_ids, self.traffic, worker.counters)
        worker.on_phase = self.timer.begin
        self.chores = Chores(worker, dumps, self.timer.begin)
        self.largest_hubs: dict[int, int] = {}
        self.hub_texts: dict[int, str] = {}
        self.outline: PartitionOutline | None = None
        self.edge_ends = 0
        self.has_mesh = False
        self.rebuild_s = math.inf  # what it last took to compute everything
        self.is_hurried: Callable[[], bool] = lambda: False
        self.allowance = budget.Allowance()  # any thread may set it
        self.fullness: dict[str, float] = {}
        self._hubs_due_s, self._edges = 0.0, EdgeCounter(worker.graph)
        self._write_costs = WriteCosts()
        self._least_listed = 0  # degree
        self._thread = thread
        self._has_memory = False
        self._hold: tuple[Future[None], threading.Event] | None = None
        self._setbacks, self._taken_bytes = Setbacks(), 0
        self._on_published = on_published

    @property
    def copied_bytes(self) -> int:
        """Of the copies for a snapshot and for a dump, and of the log, that are in memory now."""
        of_image = outflow.queued_bytes if (outflow := self.chores.outflow) else 0
        of_log = self.feed.arrived_bytes if isinstance(self.feed, LogFeed) else 0
        return of_image + of_log

    @contextmanager
    def holding_next_window(self) -> Iterator[Future[None]]:
        """From when the future is done, no window runs until the block ends, or for a moment."""
        has_ended, is_released = self._hold = Future[None](), threading.Event()
        try:
            yield has_ended
        finally:
            is_released.set()

    async def run(self, mesh: Mesh) -> None:
        """Work until the epoch ends in `LinkBroken` or `Trimmed`, which is raised."""
        self.has_mesh = True
        try:
            await asyncio.wrap_future(self._thread.submit(partial(self._run, mesh)))
        finally:
            self.has_mesh = False

    def _run(self, mesh: Mesh) -> NoReturn:
        try:
            if not self._has_memory:
                self._thread.try_cores()
            self._thread.step(partial(self._join, mesh))
            while True:
                if self.worker.recovering:
                    self._recover(mesh)
                self._thread.step(partial(self._advance, mesh))
        finally:
            self.timer.end_window(self.worker.position, next_phase=JOIN)

    def _join(self, mesh: Mesh) -> None:
        logger.info("joined in %.2f s", _run_rounds(self.worker.join(self.feed), mesh))
        if not self._has_memory:
            tuning.return_freed_memory()  # restoring a graph takes almost as much again
            self.worker.claim_memory()
            self._has_memory = True

    def _advance(self, mesh: Mesh) -> None:
        """One window, the chores after it, and the rest before the next."""
        if isinstance(self.feed, LogFeed) and not self.worker.is_auditing:
            self._await_batches(self.feed)
        cost_s = self._run_window(mesh) or 0.0
        ended_s = time.monotonic()
        chores_s = 0.0 if self._catches_up(cost_s) else self.allowance.chores_s(cost_s)
        self.chores.work_until(time.monotonic() + chores_s)
        self._gather_statistics()
        self.timer.end_window(self.worker.position)
        if hold := self._hold:
            self._hold = None
            hold[0].set_result(None)
            hold[1].wait(LONGEST_HOLD_S)
        # Log readers set the pace. The others wait for them in the next window's first round.
        is_pressed = self.worker.is_cut_short
        if isinstance(self.feed, LogFeed) and not (self.feed.offer().behind or is_pressed):
            until_s = ended_s + self.allowance.rest_s(cost_s)
            rest(until_s, self.is_hurried, self.chores.pause)
            if time.monotonic() >= until_s:
                self.chores.go_on_sweeping(ended_s + cost_s)

    def _await_batches(self, feed: LogFeed) -> None:
        until_s, position = time.monotonic() + IDLE_WINDOW_INTERVAL_S, self.worker.position
        while self.chores.pages.is_sweeping and time.monotonic() < until_s:
            if feed.wait(position, 0):
                return
            self.chores.pause(SWEEPING_PAUSE_S)
        feed.wait(position, max(0.0, until_s - time.monotonic()))

    def _catches_up(self, cost_s: float) -> bool:
        """After a setback, limit the next window, and say whether batches still queue for that.

        Short windows would not help where each has a high fixed cost: among peers, or if dense.
        """
        worker, feed = self.worker, self.feed
        if not (cost_s and isinstance(feed, LogFeed) and worker.graph.workers == 1):
            return False
        most_bytes = self._setbacks.most_bytes_after(cost_s, feed.taken_bytes - self._taken_bytes)
        self._taken_bytes = feed.taken_bytes
        feed.wanted_bytes = math.inf if worker.layers[-1].density.is_dense else most_bytes
        return feed.wanted_bytes < math.inf and (cost_s > SETBACK_S or feed.offer().behind)

    def _recover(self, mesh: Mesh) -> None:
        """Replay the log, up to the window that rebuilds the derived state and publishes it."""
        began_s = time.monotonic()
        while (cost_s := self._thread.step(partial(self._run_window, mesh))) is None:
            self.timer.begin(REST)
            if not self.worker.is_cut_short:
                time.sleep(budget.LEAST_REST_S)  # the feed fills meanwhile, so this loses nothing
        self.rebuild_s = cost_s
        logger.info(
            "published position %d after %.2f s of replay and %.2f s of rebuilding",
            self.worker.position,
            time.monotonic() - began_s - cost_s,
            cost_s,
        )
        self._thread.step(self.chores.audit)
        self.timer.end_window(self.worker.position)

    def _run_window(self, mesh: Mesh) -> float | None:
        """Returns the seconds that the window cost, or None if it published nothing."""
        windows = self.worker.counters.windows
        rounds = self.worker.window(self.feed)
        # The first exchange is not timed, since it waits for the peers that are still resting.
        _run_rounds(islice(rounds, 1), mesh)
        cost_s = _run_rounds(rounds, mesh)
        self.timings.window_s += cost_s
        if self.worker.counters.windows == windows:
            return None
        self._on_published()
        self.timings.recent_windows_s = [*self.timings.recent_windows_s, cost_s][-RECENT_WINDOWS:]
        return cost_s

    def _gather_statistics(self) -> None:
        graph = self.worker.graph
        if time.monotonic() >= self._hubs_due_s and not self.worker.is_ahead:
            self.timer.begin("statistics")
            self.edge_ends = self._edges.count()
            self._list_hubs()
            self.fullness = fullness(graph)
            work, phases = self.worker.tally.take(), self.timer.record().totals
            self.timings.write_costs_s = self._write_costs.end_span(work, phases)
            self._hubs_due_s = time.monotonic() + HUBS_INTERVAL_S

    def _list_hubs(self) -> None:
        """Those far smaller than the last list's smallest are not looked at."""
        graph = self.worker.graph
        count = max(MOST_LISTED // graph.workers, HUBS_LISTED)
        hubs = largest_hubs(graph, count, self._least_listed)
        self._least_listed = min(hubs.values()) // 2 if len(hubs) == count else 0
        self.largest_hubs = dict(islice(hubs.items(), HUBS_LISTED))
        if graph.schema.text_types:
            self.hub_texts = hub_texts(graph, 2 * HUBS_LISTED)  # with any of equal degree
        self.outline = PartitionOutline.of(graph.worker, graph.workers, self.edge_ends, hubs)


def rest(
    until_s: float, is_hurried: Callable[[], bool], pause: Callable[[float], None] = time.sleep
) -> None:
    """It ends early for reads that have lost a replica which was ahead, and wait for this one."""
    while (left_s := until_s - time.monotonic()) > 0:
        pause(min(left_s, budget.LEAST_REST_S))
        if is_hurried():
            return


def _run_rounds(rounds: Iterator[Round], mesh: Mesh) -> float:
    """Returns the seconds that they took."""
    began_s = time.monotonic()
    for exchange in rounds:
        mesh.run(exchange)
    return time.monotonic() - began_s
