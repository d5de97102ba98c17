"""What the clients write down during a run, which is all that the run is judged from.

Times are seconds since the start of the load, on the one monotonic clock of the clients' machine.
"""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from graphtide.protocol.arrays import Bools, Float32s, Int32s, Int64s
from graphtide_lab.runners.bench.histogram import Percentiles
from graphtide_lab.workloads.changes import Changes

Table = NDArray[np.void]

NOT_SAVED = -1  # in place of a write's position
MOVED_CLOCK = -2  # in place of a write's batch: it advanced the clock to the time when it was due
NO_ROW = 2**63 - 1  # in place of the lowest position of no rows

# One row for each attempt to write, whether or not it got as far as the client.
WRITE = np.dtype(
    [
        ("writer", np.int32),
        ("batch", np.int32),  # which of the writer's batches, counted in the order made
        ("updates", np.int32),
        ("due", np.float64),
        ("began", np.float64),
        ("ended", np.float64),
        ("position", np.int64),
    ]
)

# One row for each request.
READ = np.dtype(
    [
        ("due", np.float64),
        ("began", np.float64),
        ("ended", np.float64),
        ("ids", np.int32),
        ("failed", np.bool_),
        ("marked", np.int32),  # rows marked stale
        ("backwards", np.int32),  # rows older than this client had seen before the read began
        ("lowest", np.int64),  # position, of all rows
        ("lowest_unmarked", np.int64),
    ]
)


class Rows(NamedTuple):
    """Answers, kept for the oracle."""

    numbers: Int32s  # [n]
    positions: Int64s  # [n]
    embeddings: Float32s  # [n, output width]
    clocks: Int64s = np.zeros(0, np.int64)  # from `START`, of live answers where edges expire


class Scoring(msgspec.Struct):
    """Of the reads with `assuming` that were due after the warm-up."""

    calls: int
    latency: Percentiles
    sent_late: Percentiles
    failed: int
    stale: int


class Assumed(NamedTuple):
    """The answer to one read with `assuming`."""

    rows: Rows
    additions: Changes


class Recording(NamedTuple):
    """The records of all clients on one machine."""

    writes: Table
    ticks: dict[int, list[int]]  # for each writer, the tick of each batch that it made
    reads: Table
    probes: Table  # reads too, but of the benchmark's own, each from all partitions watched
    samples: dict[int, Rows]  # the answers given at some moments, by the index of each
    generator_cores: float  # the busiest load process's CPU time over the run's length
    load_cores: float = 0.0  # that of all of them
    load_bytes: int = 0  # the sum of their peaks of memory
    giants_elsewhere: Table = np.zeros(0, WRITE)  # writes of giants' writers on other machines
    scoring: Scoring | None = None
    assumed: Sequence[Assumed] = ()


def select_rows(rows: Rows, which: Bools | Int64s) -> Rows:
    return Rows._make(column[which] if len(column) else column for column in rows)


def join_rows(parts: list[Rows]) -> Rows:
    """The parts, of which there is at least one, together."""
    return Rows._make(np.concatenate(column) for column in zip(*parts, strict=True))
