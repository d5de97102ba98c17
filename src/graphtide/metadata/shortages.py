"""Why a cluster does less than it is asked to: what is short, and which writes cost the most."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Literal

import msgspec

from graphtide.log.sequencer.admission import BEHIND
from graphtide.log.sequencer_client import SequencerStatus
from graphtide.metadata.worker_status import WorkerStatus, describe_memory, without_room

COSTS_SHOWN = 3

Resource = Literal["cores for windows", "cores for reads", "memory", "room in the log"]


class Shortage(msgspec.Struct):
    """A resource that there is too little of, and how that shows."""

    resource: Resource
    evidence: str

    def __str__(self) -> str:
        return f"short of {self.resource}: {self.evidence}"


class WriteCost(msgspec.Struct):
    """One kind of write, and its share of the windows' CPU time in about the last 10 s."""

    writes: str
    share: float

    def __str__(self) -> str:
        return f"{self.writes}: {self.share:.0%} of the windows' time"


def shortages(sequencer: SequencerStatus | None, workers: Sequence[WorkerStatus]) -> list[Shortage]:
    """At most one of each resource. Memory comes before cores, since it makes their work dearer."""
    serving = [each for each in workers if each.serving]
    evidence: dict[Resource, str | None] = {
        "room in the log": sequencer.reason if sequencer and sequencer.is_full else None,
        "memory": _of_memory(serving),
        "cores for windows": _of_windows(sequencer, serving),
        "cores for reads": _of_reads(serving),
    }
    return [Shortage(resource, text) for resource, text in evidence.items() if text]


def costliest_writes(workers: Sequence[WorkerStatus]) -> list[WriteCost]:
    """The dearest first."""
    costs_s: dict[str, float] = defaultdict(float)
    for worker in workers:
        for writes, cost_s in worker.timings.write_costs_s.items():
            costs_s[writes] += cost_s
    dearest = sorted(costs_s, key=costs_s.__getitem__, reverse=True)[:COSTS_SHOWN]
    return [WriteCost(each, round(costs_s[each] / sum(costs_s.values()), 3)) for each in dearest]


def _of_memory(workers: list[WorkerStatus]) -> str | None:
    if full := without_room(workers):
        return describe_memory(full)
    tightest = min(workers, key=lambda each: each.cache_fraction, default=None)
    if tightest is None or tightest.cache_fraction == 1:
        return None
    return (
        f"the caches of {tightest.node} have {tightest.cache_fraction:.0%} of their full size, "
        "so reads and windows cost more"
    )


def _of_windows(sequencer: SequencerStatus | None, workers: list[WorkerStatus]) -> str | None:
    """Windows take all that they may well below the capacity too, and then nothing is short."""
    is_behind = sequencer and not sequencer.accepts_writes and sequencer.reason == BEHIND
    short = [w for w in workers if is_behind or (w.stale and "windows" in w.cpu.short)]
    busiest = max(short, key=lambda each: each.cpu.windows / each.cores, default=None)
    return _describe_cores(busiest) if busiest else None


def _of_reads(workers: list[WorkerStatus]) -> str | None:
    short = [each for each in workers if "reads" in each.cpu.short]
    busiest = max(short, key=lambda each: each.cpu.reads / each.cores, default=None)
    return _describe_cores(busiest) if busiest else None


def _describe_cores(worker: WorkerStatus) -> str:
    cpu = worker.cpu
    return (
        f"{worker.node} has {worker.cores}, and spends {cpu.windows:.1f} on windows, "
        f"{cpu.reads:.1f} on reads and {cpu.chores:.1f} on chores"
    )
