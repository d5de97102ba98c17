"""One machine's records, judged and boiled down to a tally for each second. Tallies add up.

A machine's reads are judged by the acknowledgements of its own writers, on its own clock. Positions
order all writers' batches, and every writer is given one each tick, so that misses next to nothing.
"""

import math
from typing import Any

import msgspec
import numpy as np

from graphtide.protocol.arrays import Float64s, Int64s
from graphtide_lab.checkers import freshness
from graphtide_lab.runners.bench import giants
from graphtide_lab.runners.bench.histogram import Histogram
from graphtide_lab.runners.bench.records import Recording, Table
from graphtide_lab.workloads.scenario import Scenario


class Tally(msgspec.Struct):
    """Of the writes and reads that were due in some time. Probes count only as evidence of harm."""

    updates: int  # that were acknowledged
    ids_read: int
    reads: int
    fresh_reads: int  # of those, answered with no stale row
    refused_writes: int
    failed_reads: int
    stale_reads: int  # that had a stale row, marked or not, unless a giant excuses the mark
    silently_stale_reads: int
    marked_rows: int
    backward_rows: int
    ack: Histogram
    read: Histogram
    send_to_visible: Histogram
    writes_sent_late: Histogram
    reads_sent_late: Histogram


def tally(scenario: Scenario, recording: Recording) -> list[Tally]:
    """A tally for each second of the run."""
    writes, acks = recording.writes, freshness.saved(recording.writes)
    every_read = np.concatenate([recording.reads, recording.probes])
    is_probe = np.arange(len(every_read)) >= len(recording.reads)
    is_stale = freshness.has_stale_row(writes, every_read)
    is_fresh = ~(is_probe | is_stale | every_read["failed"])
    is_silently_stale = freshness.has_silently_stale_row(writes, every_read)
    is_stale &= is_silently_stale | ~giants.may_be_marked(scenario, recording, every_read)
    lags, is_ordinary = _lags(acks, recording.probes), ~giants.is_giants(scenario, acks)

    def of_second(write_rows: Int64s, ack_rows: Int64s, read_rows: Int64s) -> Tally:
        sent, saved, judged = writes[write_rows], acks[ack_rows], every_read[read_rows]
        reads, timed = judged[~is_probe[read_rows]], ack_rows[is_ordinary[ack_rows]]
        return Tally(
            updates=int(saved["updates"].sum()),
            ids_read=int(reads["ids"][~reads["failed"]].sum()),
            reads=len(reads),
            fresh_reads=int(is_fresh[read_rows].sum()),
            refused_writes=len(sent) - len(saved),
            failed_reads=int(judged["failed"].sum()),
            stale_reads=int(is_stale[read_rows].sum()),
            silently_stale_reads=int(is_silently_stale[read_rows].sum()),
            marked_rows=int(judged["marked"].sum()),
            backward_rows=int(judged["backwards"].sum()),
            ack=Histogram.of(acks["ended"][timed] - acks["due"][timed]),
            read=Histogram.of(reads["ended"] - reads["due"]),
            send_to_visible=Histogram.of(lags[timed]),
            writes_sent_late=Histogram.of(sent["began"] - sent["due"]),
            reads_sent_late=Histogram.of(reads["began"] - reads["due"]),
        )

    seconds = math.ceil(scenario.total_seconds)
    rows = (_rows_by_second(table, seconds) for table in (writes, acks, every_read))
    return list(map(of_second, *rows))


def total(tallies: list[Tally]) -> Tally:
    """Of several seconds, or of several machines."""
    sums: dict[str, Any] = {}
    for field in msgspec.structs.fields(Tally):
        add_up = Histogram.total if field.type is Histogram else sum
        sums[field.name] = add_up([getattr(each, field.name) for each in tallies])
    return Tally(**sums)


def _rows_by_second(table: Table, seconds: int) -> list[Int64s]:
    order = np.argsort(table["due"])
    return np.split(order, np.searchsorted(table["due"][order], np.arange(1, seconds)))


def _lags(acks: Table, probes: Table) -> Float64s:
    """Send to visible. What no probe saw counts until the last one ended, or its own ack."""
    end = float(probes["ended"].max())
    visible = freshness.visible_times(acks, probes, end)
    return np.asarray(
        np.where(visible < end, visible, np.maximum(end, acks["ended"])) - acks["due"]
    )
