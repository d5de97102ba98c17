"""What the load machines hand in of a run: some hundreds of kilobytes for each minute."""

import math
from itertools import zip_longest
from typing import Self

import msgspec

from graphtide_lab.checkers.replay import Checked
from graphtide_lab.runners.bench.figures import Traffic
from graphtide_lab.runners.bench.giants import GiantChange
from graphtide_lab.runners.bench.tally import Tally, total
from graphtide_lab.runners.fleet.watching import Round
from graphtide_lab.runners.fleet.window_table import ReplicaTable
from graphtide_lab.runners.fleet.workers import WorkerRun
from graphtide_lab.workloads.scenario import Scenario

SUFFIX, CHECKS_SUFFIX = ".summary", ".checks"


class Checks(msgspec.Struct):
    """What the oracle found. It comes later, in a file of its own."""

    live: Checked
    final: Checked


class Machine(msgspec.Struct, order=True):
    """One load machine's own p99s, in ms. A few crowded ones can decide those of a whole run."""

    index: int
    ack_ms: float = 0
    read_ms: float = 0
    reads_late_ms: float = 0

    @classmethod
    def of(cls, index: int, own: Traffic) -> Self:
        return cls(index, own.ack.p99, own.read.p99, own.reads_sent_late.p99)


class Summary(msgspec.Struct):
    """Of all load machines as a rule. If they have lost each other, each writes its own."""

    scenario: Scenario
    machines: list[Machine]  # whose clients it tells of
    team_size: int
    began: float  # Unix time, only to line the run up with the meters
    tallies: list[Tally]  # by second
    generator_cores: float
    audit_failures: int | None = None  # only the first machine asks, after the load
    workers: list[WorkerRun] = []  # likewise, but also before it
    rounds: list[Round] = []  # likewise, during it
    tables: list[ReplicaTable] = []  # likewise
    giant_changes: list[GiantChange] = []


def merged(summaries: list[Summary]) -> Summary:
    """Those of one run, in the order of their machines, as one.

    A run that was cut short counts for as long as every machine went on. What was harmed after
    that counts too, in one second more.
    """
    scenario = min((each.scenario for each in summaries), key=lambda each: each.seconds)
    seconds = zip_longest(*(each.tallies for each in summaries))
    tallies = [total([each for each in second if each]) for second in seconds]
    if (end := math.ceil(scenario.total_seconds)) < len(tallies):
        tallies[end:] = [total(tallies[end:])]
    return msgspec.structs.replace(
        summaries[0],
        scenario=scenario,
        machines=[machine for each in summaries for machine in each.machines],
        tallies=tallies,
        generator_cores=max(each.generator_cores for each in summaries),
        giant_changes=[
            _worst(views)
            for views in zip(*(each.giant_changes for each in summaries), strict=False)
        ],
    )


def _worst(views: tuple[GiantChange, ...]) -> GiantChange:
    """One change, as each machine's clients saw it."""
    return msgspec.structs.replace(
        views[0],
        worst_lag_s=max(each.worst_lag_s for each in views),
        marked_reads=sum(each.marked_reads for each in views),
        marked_rows=sum(each.marked_rows for each in views),
    )
