"""One budget for a worker's cores: what windows, reads and chores each get, by measured CPU time.

Reads run at a higher priority than the dataflow, which keeps them prompt. So it is reads that are
limited: to whatever windows do not need in order to keep the rows fresh, down to a third of each
core. Windows with time to spare rest, which leaves the cores to reads and chores, and makes the
next coalesce more. Clients refuse the reads that do not fit, and the sequencer refuses the writes.
See journal/one-cpu-budget.md.

One window can cost many times the last, as when a hub gets new features. Reads that have lately
taken more than their third then stand back, since their answers would be marked. They give back
only that excess, so reads that fit in a third are answered however stale the rows are.

Nothing here reads a clock.
"""

import math
from collections import deque
from typing import NamedTuple

from graphtide.metadata.worker_totals import CpuUse

# Windows that reads hold up last 0.4 of the goal, below the sequencer's aim. A window's cost adds
# to the goal: it may cost that whatever it holds, and then running often would only refuse reads.
LAG_GOAL_S = 1.0
NEARLY_STALE_S = 1.7
LEAST_READ_SHARE = 1 / 3  # a rated load's reads take less, so they are never held back
LEAST_READ_SHARE_AMONG_PEERS = 1 / 2  # since a sixth may go to messages: see `reads.pausing`
STANDING_BACK_PART = 0.3  # of that least share
# From the start of a window to the next, at most, if it has time to spare: for a rest, and for
# chores. The sequencer would take longer ones for an overload.
EASY_PERIOD_S, CHORES_PERIOD_S = 0.4, 0.7
LEAST_REST_S, REST_PER_COST = 0.015, 2.0
MOST_CHORES_S, LEAST_CHORES_SHARE = 0.2, 0.1  # after one window; the second is of its time
RECENT_S = 1.0  # a window that has wanted no core for so long is waiting for a peer or the log
REPORTED_S = 3.0


class Allowance(NamedTuple):
    """What the time after a window goes to."""

    reads_queue: bool = False
    is_late: bool = False  # the windows, for lack of cores

    def rest_s(self, window_s: float) -> float:
        """From the end of such a window to the next. A batch may wait for both, and for this."""
        wanted_s = math.inf if self.reads_queue else max(LEAST_REST_S, REST_PER_COST * window_s)
        return max(0.0, min(wanted_s, EASY_PERIOD_S - window_s))

    def chores_s(self, window_s: float) -> float:
        """The time to spare, and some even in an overload."""
        spare_s = 0.0 if self.is_late else min(MOST_CHORES_S, CHORES_PERIOD_S - window_s)
        return max(spare_s, LEAST_CHORES_SHARE * window_s)


class CpuTotals(NamedTuple):
    """Since the worker started. Times are in seconds, summed over threads."""

    clock_s: float
    process_s: float
    reads_s: float
    dataflow_s: float
    chores_s: float  # a part of the dataflow's
    denied_s: float  # that the dataflow has waited for a core
    windows: int
    queued_ids: int  # that were answered with word that reads queue

    @property
    def windows_s(self) -> float:
        return self.dataflow_s - self.chores_s


class _Look(NamedTuple):
    totals: CpuTotals
    wanted_share: float  # of the cores, by the dataflow, since the last look
    is_pressed: bool  # windows needed more than they may have


class CpuBudget:
    """Call `update` several times in each window."""

    def __init__(self, cores: int, totals: CpuTotals, *, has_peers: bool) -> None:
        self.read_share = 1.0  # of each core
        self.allowance = Allowance()
        self._cores = cores
        self._least = LEAST_READ_SHARE_AMONG_PEERS if has_peers else LEAST_READ_SHARE
        self._looks = deque([_Look(totals, 0.0, False)])
        self._published = totals  # at the first look after the last window
        self._window_s = 0.0  # what that window cost each core

    def update(self, totals: CpuTotals, lag_s: float) -> None:
        """Keep for the next window the share with which it would end before the lag's goal."""
        if windows := totals.windows - self._published.windows:
            spent_s = totals.windows_s - self._published.windows_s
            self._window_s, self._published = spent_s / windows / self._cores, totals
        running_s = (totals.windows_s - self._published.windows_s) / self._cores
        # Or what was spent long ago, or over a long quiet, would count.
        lately_s = (totals.windows_s - self._looks[0].totals.windows_s) / self._cores
        cost_s = max(0.0, min(max(self._window_s, running_s), lately_s))
        goal_s = min(LAG_GOAL_S + cost_s, NEARLY_STALE_S)
        needed = cost_s / (goal_s - lag_s) if lag_s < goal_s else 1.0
        last = self._looks[-1].totals
        wanted_s = totals.dataflow_s + totals.denied_s - last.dataflow_s - last.denied_s
        wanted = wanted_s / (totals.clock_s - last.clock_s) / self._cores
        self._looks.append(_Look(totals, wanted, needed > 1 - self._least and wanted > self._least))
        while totals.clock_s - self._looks[1].totals.clock_s >= REPORTED_S:
            self._looks.popleft()
        recent = [each for each in self._looks if totals.clock_s - each.totals.clock_s < RECENT_S]
        usable = max(each.wanted_share for each in recent)
        stands_back = lag_s > NEARLY_STALE_S and self._has_had_assured_reads()
        least = self._least * (STANDING_BACK_PART if stands_back else 1)
        self.read_share = max(least, 1 - min(needed, usable))
        was_queued = totals.queued_ids > recent[0].totals.queued_ids
        is_late = self._looks[-1].is_pressed and lag_s > LAG_GOAL_S
        self.allowance = Allowance(was_queued and not is_late, is_late)

    @property
    def use(self) -> CpuUse:
        spent, use = self._lately_spent(), CpuUse(read_share=self.read_share)
        if spent.clock_s:
            other_s = spent.process_s - spent.reads_s - spent.dataflow_s
            parts_s = spent.windows_s, spent.reads_s, spent.chores_s, other_s
            cores = (max(0.0, each) / spent.clock_s for each in parts_s)
            use.windows, use.reads, use.chores, use.other = cores
        if 2 * sum(each.is_pressed for each in self._looks) > len(self._looks):
            use.short.append("windows")
        if spent.queued_ids:
            use.short.append("reads")
        return use

    def _has_had_assured_reads(self) -> bool:
        spent = self._lately_spent()
        return spent.reads_s > self._least * self._cores * spent.clock_s

    def _lately_spent(self) -> CpuTotals:
        first, last = self._looks[0].totals, self._looks[-1].totals
        return CpuTotals._make(now - then for then, now in zip(first, last, strict=True))
