"""How a cluster came through each giant's new features, which have limits of their own.

A giant's batch may wait long for its acknowledgement. Rows may be marked for a few seconds after
it, but only if the vertex is very large and there is one replica. The lag is then limited instead.
"""

import msgspec
import numpy as np

from graphtide.protocol.arrays import Bools
from graphtide_lab.checkers import freshness
from graphtide_lab.runners.bench.records import NOT_SAVED, Recording, Table
from graphtide_lab.workloads import giants
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND, Scenario

SAVED_WITHIN_S = 20.0
WORST_LAG_S = 2.5
AFTERMATH_S = 3.0
MAY_MARK_ARCS = 10_000_000


class GiantChange(msgspec.Struct):
    """One batch from a giant's own writer. The last three are of the seconds after its ack."""

    vertex: int  # by number
    arcs: int
    due_s: float
    is_saved: bool
    ack_s: float  # from when it was due
    worst_lag_s: float  # from a batch's acknowledgement, its own or another's, until reads show it
    marked_reads: int
    marked_rows: int

    @property
    def is_giant(self) -> bool:
        return self.arcs > giants.GIANT_ARCS

    @property
    def may_mark(self) -> bool:
        return self.arcs > MAY_MARK_ARCS


def giant_changes(scenario: Scenario, recording: Recording) -> list[GiantChange]:
    """In the order in which they were due."""
    acks, reads = freshness.saved(recording.writes), np.append(recording.reads, recording.probes)
    marked = reads[reads["marked"] > 0]
    end = float(recording.probes["ended"].max())
    lags = freshness.visible_times(acks, recording.probes, end) - acks["ended"]
    changes = []
    for write in np.sort(sent_apart(scenario, recording), order="due"):
        since, until = _aftermath(scenario, write)
        its_marked = marked[_overlaps(marked, since, until)]
        its_lags = lags[(write["began"] <= acks["ended"]) & (acks["ended"] <= until)]
        changes.append(
            GiantChange(
                vertex=giants.writers(scenario)[int(write["writer"])].vertex,
                arcs=_arcs(scenario, write),
                due_s=round(float(write["due"]), 2),
                is_saved=bool(write["position"] != NOT_SAVED),
                ack_s=round(float(write["ended"] - write["due"]), 3),
                worst_lag_s=round(float(its_lags.max(initial=0)), 3),
                marked_reads=len(its_marked),
                marked_rows=int(its_marked["marked"].sum()),
            )
        )
    return changes


def is_giants(scenario: Scenario, writes: Table) -> Bools:
    """Which of the writes gave a giant new features."""
    found = _is_apart(scenario, writes)
    found[found] = [_arcs(scenario, write) > giants.GIANT_ARCS for write in writes[found]]
    return found


def may_be_marked(scenario: Scenario, recording: Recording, reads: Table) -> Bools:
    """Which of the reads came soon after new features for a very large vertex."""
    excused = np.zeros(len(reads), np.bool_)
    marked = np.flatnonzero(reads["marked"] > 0)
    marked_reads = reads[marked]
    for write in freshness.saved(sent_apart(scenario, recording)):
        if _arcs(scenario, write) > MAY_MARK_ARCS and scenario.copies == 1:
            excused[marked[_overlaps(marked_reads, *_aftermath(scenario, write))]] = True
    return excused


def sent_apart(scenario: Scenario, recording: Recording) -> Table:
    """The writes of giants' own writers."""
    own = recording.writes[_is_apart(scenario, recording.writes)]
    return np.append(own, recording.giants_elsewhere)


def _is_apart(scenario: Scenario, writes: Table) -> Bools:
    return np.asarray(writes["writer"] >= scenario.writers)


def _arcs(scenario: Scenario, write: np.void) -> int:
    vertex = giants.writers(scenario)[int(write["writer"])].vertex
    return giants.arcs(scenario, vertex, round(write["due"] * TICKS_PER_SECOND))


def _aftermath(scenario: Scenario, write: np.void) -> tuple[float, float]:
    return float(write["ended"]), float(write["ended"]) + AFTERMATH_S * scenario.slowdown


def _overlaps(reads: Table, since: float, until: float) -> Bools:
    return np.asarray((since <= reads["ended"]) & (reads["began"] <= until))
