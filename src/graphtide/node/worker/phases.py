"""Where the dataflow's time goes: how long each phase of each window ran, and what it waited for.

Phases follow each other with no gap, and each belongs to a window: the rest before it, its own
work, and the chores after it. So whatever holds a worker up is in some phase of some window.
"""

import logging
import statistics
import time
from collections import deque
from collections.abc import Sequence

import msgspec

from graphtide.dataflow.counters import Counters
from graphtide.metadata.worker_totals import (
    REST,
    TRACED_S,
    PhaseRecord,
    PhaseTime,
    Traffic,
    WindowTime,
    WindowTrace,
)
from graphtide.node.worker import threads

SLOW_S = 1.0  # two such windows in a row make rows stale
SLOW_RATIO = 2.0  # to the median of the recent ones
RECENT_SECONDS = 5  # a gateway asks 1,000 workers every 4 s
SLOW_WINDOWS_KEPT = 3
MOST_TRACED = 512  # windows
STEAL_INTERVAL_S = 0.1  # it is dear to read, and is counted in steps of 10 ms

logger = logging.getLogger(__name__)


class PhaseTimer:
    """Times the threads in `native_ids`. That list may grow, but none of them may end."""

    def __init__(self, native_ids: Sequence[int], traffic: Traffic, counters: Counters) -> None:
        self._native_ids = native_ids
        self._counters = counters
        self._traffic = traffic
        self._run_queues = threads.RunQueues()
        self._record = PhaseRecord()
        self._phases: dict[str, PhaseTime] = {}
        self._windows: deque[tuple[int, WindowTime]] = deque(maxlen=MOST_TRACED)  # with positions
        self.began = self._read_clocks()  # the current phase
        self._steal_read_s, self._stolen_s = self.began.wall_s, threads.stolen_s()

    @property
    def phase(self) -> str:
        return self._record.current

    def record(self) -> PhaseRecord:
        """Any thread may call it."""
        current_s = time.monotonic() - self.began.wall_s
        totals = dict(self._record.totals)
        return msgspec.structs.replace(self._record, totals=totals, current_s=current_s)

    def traces(self) -> list[WindowTrace]:
        """Of the last `TRACED_S`. Any thread may call it."""
        since_s = time.time() - TRACED_S
        return [_trace(*each) for each in self._windows.copy() if each[1].ended_s > since_s]

    def begin(self, phase: str) -> None:
        """End the current phase. One that comes again in a window is added to."""
        now, ended = self._read_clocks(), self._record.current
        for times in self._phases, self._record.totals:
            times.setdefault(ended, PhaseTime()).add_between(self.began, now)
        self.began, self._record.current = now, phase

    def end_window(self, position: int, next_phase: str = REST) -> None:
        """Keep the window if it stands out, and log it if it was unusually slow."""
        self.begin(next_phase)
        record, phases, self._phases = self._record, self._phases, {}
        wall_s = sum(each.wall_s for each in phases.values())
        window = WindowTime(time.time(), wall_s, self._newly_stolen_s(), phases)
        record.stolen_s += window.stolen_s
        self._windows.append((position, window))
        if _is_slow(window, record.recent):
            record.slow = [*record.slow, window][-SLOW_WINDOWS_KEPT:]
            record.slow_count += 1
            logger.warning("the window to position %d %s", position, _describe(window))
        if not record.recent or int(record.recent[-1].ended_s) != int(window.ended_s):
            record.recent = [*record.recent, window][-RECENT_SECONDS:]
        elif wall_s > record.recent[-1].wall_s:
            record.recent = [*record.recent[:-1], window]

    def _read_clocks(self) -> PhaseTime:
        return PhaseTime(
            time.monotonic(),
            sum(map(threads.cpu_s, self._native_ids)),
            sum(map(self._run_queues.waited_s, self._native_ids)),
            self._traffic.waited_s,
            float(self._counters.gathered_rows),
            self._traffic.moving_s,
        )

    def _newly_stolen_s(self) -> float:
        if self.began.wall_s - self._steal_read_s < STEAL_INTERVAL_S:
            return 0.0
        before = self._stolen_s
        self._steal_read_s, self._stolen_s = self.began.wall_s, threads.stolen_s()
        return max(0.0, self._stolen_s - before)  # it falls if the process loses a CPU


def _trace(position: int, window: WindowTime) -> WindowTrace:
    phases = {
        name: [int(1e6 * seconds) for seconds in (*each.seconds, each.moving_s)]
        for name, each in window.phases.items()
    }
    return WindowTrace(position, window.ended_s, int(1e6 * window.stolen_s), phases)


def _is_slow(window: WindowTime, recent: list[WindowTime]) -> bool:
    if window.wall_s < SLOW_S:
        return False
    usual_s = statistics.median_low([each.wall_s for each in recent] or [0.0])
    return window.wall_s >= SLOW_RATIO * usual_s


def _describe(window: WindowTime) -> str:
    phases = "; ".join(
        f"{name} {each.wall_s:.2f} (ran {each.cpu_s:.2f}, "
        f"waited {each.core_wait_s:.2f} for a core and {each.peer_wait_s:.2f} for peers)"
        for name, each in sorted(window.phases.items(), key=lambda pair: -pair[1].wall_s)
        if each.wall_s >= window.wall_s / 100
    )
    return f"took {window.wall_s:.2f} s, and the host stole {window.stolen_s:.2f}: {phases}"
