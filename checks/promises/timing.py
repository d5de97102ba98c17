"""The promises about time, which assume cores of the cluster's own, and what each fault cost."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from checks.promises.record import Episode, Read, Record
from checks.promises.rules import FRESH_S, Case, Rule, describe

TIMEOUT_SLACK_S = 2.0
WRITE_GAP_S = 4.0  # the most that docs/guarantees.md gives for a fault of one log node
SEVERAL = "workers", "everything", "maroon", "log+worker"
STEADY = "probe", "bulk-0", "bulk-1"


def calm_is_fresh(case: Case) -> Iterator[str]:
    """Before the first fault, no read is marked or fails, though giants change."""
    yield from _reads_go_on(
        case, "calm_is_fresh", [e for e in case.record.episodes if e.fault == "calm"]
    )


def a_lost_copy_is_hidden(case: Case) -> Iterator[str]:
    episodes = [
        e for e in case.record.episodes if e.fault.endswith(" worker") and not e.is_in_burst
    ]
    yield from _reads_go_on(case, "a_lost_copy_is_hidden", episodes)


def writes_go_on(case: Case) -> Iterator[str]:
    for episode in case.record.episodes:
        if not episode.is_in_burst and not any(word in episode.fault for word in SEVERAL):
            case.counts["writes_go_on"] += 1
            if (gap_s := _write_gap_s(case.record, episode)) > WRITE_GAP_S:
                yield f"writes stopped for {gap_s:.1f} s in {episode.fault} at {episode.began:.0f}"


def feed_is_prompt(case: Case) -> Iterator[str]:
    """In the calm, a beacon's new features come within 2 s of their acknowledgement."""
    record = case.record
    for calm in (each for each in record.episodes if each.fault == "calm" and record.changes):
        changes = [c for c in record.changes if calm.began - 5 < c.ended < calm.over + FRESH_S]
        for write in record.acknowledged:
            if write.batch.writer == "probe" and calm.began < write.ended < calm.over - FRESH_S:
                case.counts["feed_is_prompt"] += 1
                beacon = record.workload.beacon(write.batch)
                in_time = (c.rows for c in changes if c.ended <= write.ended + FRESH_S)
                if not any(
                    (r.positions[r.vertices == beacon] >= write.position).any() for r in in_time
                ):
                    yield f"the feed took over 2 s to send {write.batch}"


def timeouts_hold(case: Case) -> Iterator[str]:
    for call in [*case.record.writes, *case.record.reads]:
        case.counts["timeouts_hold"] += 1
        if (took_s := call.ended - call.began) > call.timeout_s + TIMEOUT_SLACK_S:
            what = describe(call) if isinstance(call, Read) else call.batch
            yield f"{what} had {call.timeout_s} s, and took {took_s:.1f}"


def costs(record: Record) -> Iterator[str]:
    """A table of the worst that each kind of fault did to the steady clients."""
    yield "| fault | times | no write, s | slowest read, s | marked, s | failed reads | repair, s |"
    yield "|---|---|---|---|---|---|---|"
    kinds = defaultdict(list)
    for episode in record.episodes:
        reads = _reads_in(record, episode)
        marked = {int(read.began * 10) for read in reads if read.rows and read.stale.any()}
        slowest_s = max((read.ended - read.began for read in reads), default=np.nan)
        figures = _write_gap_s(record, episode), slowest_s, len(marked) / 10
        figures += sum(bool(read.error) for read in reads), episode.whole - episode.over
        kinds[episode.fault + ", in a burst" * episode.is_in_burst].append(figures)
    for kind, some in sorted(kinds.items()):
        worst = " | ".join(f"{round(figure, 1):g}" for figure in np.max(some, axis=0))
        yield f"| {kind} | {len(some)} | {worst} |"


def _reads_go_on(case: Case, rule: str, episodes: list[Episode]) -> Iterator[str]:
    for episode in episodes:
        reads = _reads_in(case.record, episode)
        case.counts[rule] += len(reads)
        failed = [read.error for read in reads if read.error]
        marked = sum(read.stale.any() for read in reads if read.rows)
        if failed or marked:
            what = f"{marked} of {len(reads)} reads were marked and {len(failed)} failed"
            yield f"{what} in {episode.fault} at {episode.began:.0f} {failed[:1] or ''}"


def _reads_in(record: Record, episode: Episode) -> list[Read]:
    return [
        r for r in record.reads if episode.began <= r.began <= episode.whole and r.client in STEADY
    ]


def _write_gap_s(record: Record, episode: Episode) -> float:
    """The longest time in which no steady writer had an acknowledgement."""
    times = [
        w.ended
        for w in record.acknowledged
        if episode.began < w.ended < episode.whole and w.batch.writer in STEADY
    ]
    return float(np.diff([episode.began, *times, episode.whole]).max())


RULES: list[Rule] = [
    calm_is_fresh,
    a_lost_copy_is_hidden,
    writes_go_on,
    feed_is_prompt,
    timeouts_hold,
]
