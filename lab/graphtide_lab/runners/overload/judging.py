"""What the clients' record says of a capacity, or of a case."""

import math

import msgspec
import numpy as np

from graphtide.protocol.arrays import Float64s
from graphtide_lab.checkers import freshness
from graphtide_lab.checkers.replay import Checked
from graphtide_lab.runners.bench.figures import troubles
from graphtide_lab.runners.bench.histogram import Histogram
from graphtide_lab.runners.bench.outcome import Condition
from graphtide_lab.runners.bench.records import NOT_SAVED, Recording, Table
from graphtide_lab.runners.overload.cases import Mix, OverloadCase, WorkerState
from graphtide_lab.workloads.scenario import TICKS_PER_SECOND, Rates, Scenario

GOODPUT, FRESH_SHARE = 0.85, 0.99
SETTLED_S, WARMED_S, CALM_WITHIN_S = 5, 15, 5
SPAN_S = 4  # over which a rate is taken, since writes are saved a window's worth at a time
LATE_S = 0.1  # at p99


class CaseFigures(msgspec.Struct):
    """For a chore, they are of the time that it took, and of a few seconds more."""

    name: str
    offered: Rates
    done: Rates  # saved and answered: after 5 s if it was warm, and otherwise after 15 s
    goodput: float  # that, over the warm best
    reached_s: float  # from when on every span had 85% of the best; infinite if the last had not
    fresh_share: float  # of the reads that were answered, after the first 5 s
    refused_writes: int
    write_refusal_s: float  # p99, from when it was due
    read_refusal_s: float  # likewise
    calm_after_s: float  # from the end until nothing is refused or stale; infinite if never
    sent_late_s: float  # p99, of the writes or of the reads
    rows_checked: int
    faults: int  # wrong rows, unmarked stale reads, rows that went backwards, and failed audits
    by_second: list[Rates]
    memory: float = 0.0  # the worker's fullness at the end
    chore_s: float | None = None  # infinite if it failed, or did not end

    @property
    def is_right(self) -> bool:
        return self.rows_checked > 0 and not self.faults

    @property
    def was_late(self) -> bool:
        return self.sent_late_s > LATE_S


def best_factor(mix: Mix, recording: Recording, until_s: float) -> float:
    """Of any span. Updates count once reads show them, so that no queue adds to the capacity."""
    acks, probes = freshness.saved(recording.writes), recording.probes
    visible = freshness.visible_times(acks, probes, math.inf)
    applied, answered = _curve(visible, acks["updates"]), _answered(recording.reads)
    starts = range(max(1, math.floor(until_s) - SPAN_S + 1))
    return max(mix.factor(_rates(applied, answered, at, at + SPAN_S)) for at in starts)


def judge(
    case: OverloadCase,
    capacity: Mix,
    scenario: Scenario,
    recording: Recording,
    checks: tuple[Checked, Checked],
    audit_failures: int,
) -> CaseFigures:
    writes, reads, began = recording.writes, recording.reads, scenario.warm_up_seconds
    ended = min(scenario.measured_until, math.floor(writes["due"].max()) + 1)
    acks = freshness.saved(writes)
    curves = _curve(acks["ended"], acks["updates"]), _answered(reads)
    starts = np.arange(began, ended - SPAN_S + 1)
    is_low = [capacity.goodput(_rates(*curves, at, at + SPAN_S)) < GOODPUT for at in starts]
    reached_s = math.inf if any(is_low[-1:]) else np.flatnonzero(is_low).max(initial=-1) + 1
    settled = began + (0 if case.chore else SETTLED_S)
    done = _rates(*curves, settled if case.state is WorkerState.WARM else began + WARMED_S, ended)
    answered = reads[~reads["failed"] & (settled <= reads["due"]) & (reads["due"] < ended)]
    refused = writes[(writes["position"] == NOT_SAVED) & (writes["due"] >= began)]
    every_read = np.concatenate([reads, recording.probes])
    faults = freshness.has_silently_stale_row(writes, every_read).sum()
    faults += every_read["backwards"].sum() + audit_failures + sum(each.wrong for each in checks)
    return CaseFigures(
        name=case.name,
        offered=capacity.times(case.times),
        done=done,
        goodput=capacity.goodput(done),
        reached_s=float(reached_s),
        fresh_share=float((~freshness.has_stale_row(writes, answered)).sum())
        / max(1, len(answered)),
        refused_writes=len(refused),
        write_refusal_s=_p99(refused[refused["batch"] >= 0], "ended"),
        read_refusal_s=_p99(reads[reads["failed"]], "ended"),
        calm_after_s=0.0 if case.chore else _calm_after_s(scenario, recording),
        sent_late_s=max(_p99(writes, "began"), _p99(reads, "began")),
        rows_checked=sum(each.rows for each in checks),
        faults=int(faults),
        by_second=[_rates(*curves, at, at + 1) for at in range(math.ceil(writes["due"].max()))],
    )


def missed(case: OverloadCase, found: CaseFigures) -> list[str]:
    """The names of the limits that the case did not keep."""
    if found.chore_s is not None:
        conditions = [
            Condition("fresh", 1 - found.fresh_share, 0),
            Condition("refused", found.refused_writes, 0),
            Condition("chore", math.isinf(found.chore_s), 0),
        ]
    else:
        is_warm = case.state is WorkerState.WARM
        conditions = [
            Condition("goodput", GOODPUT, found.goodput),
            Condition("reached", 0 if is_warm else found.reached_s, WARMED_S),
            Condition("fresh", FRESH_SHARE, found.fresh_share),
            Condition("calm", found.calm_after_s, CALM_WITHIN_S),
        ]
    return [each.name for each in conditions if not each.is_met]


def _calm_after_s(scenario: Scenario, recording: Recording) -> float:
    """Writers make batches ahead, so a flood ends with the last batch that was made for it."""
    ticks, last_tick = recording.ticks, scenario.measured_until * TICKS_PER_SECOND
    sent = recording.writes[recording.writes["batch"] >= 0][["writer", "batch", "due"]].tolist()
    ended = max(due for writer, batch, due in sent if ticks[writer][batch] < last_tick)
    last = float(troubles(recording).max(initial=ended))
    return last - ended if last < scenario.total_seconds - freshness.FRESH_SECONDS else math.inf


_Curve = tuple[Float64s, Float64s]  # moments, and how much had been done by each


def _curve(moments: Float64s, amounts: Float64s) -> _Curve:
    distinct, places = np.unique(moments, return_inverse=True)
    return np.append(0.0, distinct), np.append(0.0, np.bincount(places, amounts).cumsum())


def _answered(reads: Table) -> _Curve:
    answered = reads[~reads["failed"]]
    return _curve(answered["ended"], answered["ids"])


def _rates(updates: _Curve, ids: _Curve, start: float, end: float) -> Rates:
    gains = (np.diff(np.interp([start, end], *curve)).item() for curve in (updates, ids))
    return Rates(*(round(each / (end - start)) for each in gains))


def _p99(table: Table, column: str) -> float:
    return Histogram.of(table[column] - table["due"]).quantile(0.99)
