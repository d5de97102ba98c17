"""How fresh the answers were, worked out from the clients' records alone."""

import numpy as np

from graphtide.protocol.arrays import Bools, Float64s, Int64s
from graphtide_lab.runners.bench.records import NOT_SAVED, Table

FRESH_SECONDS = 2.0
LAG_GROWTH_SECONDS = 0.25


def saved(writes: Table) -> Table:
    """The writes that were acknowledged."""
    return np.asarray(writes[writes["position"] != NOT_SAVED])


def acknowledged_before(writes: Table, moments: Float64s) -> Int64s:
    """For each moment, the highest position that had been acknowledged."""
    acks = np.sort(saved(writes), order="ended")
    highest = np.append(0, np.maximum.accumulate(acks["position"]))
    return np.asarray(highest[np.searchsorted(acks["ended"], moments, side="left")])


def owed_positions(writes: Table, reads: Table) -> Int64s:
    """For each read, the highest position acknowledged more than 2 s before it began."""
    return acknowledged_before(writes, reads["began"] - FRESH_SECONDS)


def has_stale_row(writes: Table, reads: Table) -> Bools:
    """Which reads had a row that was marked stale, or that should have been."""
    return np.asarray((reads["marked"] > 0) | (reads["lowest"] < owed_positions(writes, reads)))


def has_silently_stale_row(writes: Table, reads: Table) -> Bools:
    """Which reads had a stale row that was not marked."""
    return np.asarray(reads["lowest_unmarked"] < owed_positions(writes, reads))


def visible_times(writes: Table, probes: Table, end: float) -> Float64s:
    """For each write, when a probe first found it in all its partitions, or else `end`."""
    answered = np.sort(probes[~probes["failed"]], order="ended")
    reached = np.maximum.accumulate(answered["lowest"])
    times = np.append(answered["ended"], end)
    return times[np.searchsorted(reached, writes["position"], side="left")]


def lag_growth(first: float, middle: float, last: float) -> float:
    """How much the median lag rose from the first third of a run to the last.

    Zero unless it rose at both steps: a lag that settles at a new level is not growing.
    """
    return last - first if last - middle > LAG_GROWTH_SECONDS / 4 and middle > first else 0.0
