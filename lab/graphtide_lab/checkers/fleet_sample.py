"""Which answers of a run on many machines are put to the oracle. All members call in lockstep.

As a run ends, its members pool *evidence*: some answers, and what each writer was told. Each keeps
all of it, so any of them can check it later, when the cluster is no longer needed or paid for.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from graphtide.protocol.arrays import Int32s
from graphtide_lab.checkers.replay import Checked, saved_batches, thinned
from graphtide_lab.checkers.sampling_oracle.sliced import SlicedOracle
from graphtide_lab.runners.bench.records import NOT_SAVED, Recording, Rows, Table, select_rows
from graphtide_lab.runners.fleet.team import Team
from graphtide_lab.workloads import giants
from graphtide_lab.workloads.changes import concatenate
from graphtide_lab.workloads.marketplace import Purpose
from graphtide_lab.workloads.requests import every_landmark, followers_and_others
from graphtide_lab.workloads.scenario import Scenario

LIVE_POSITIONS = 4
ROWS_PER_POSITION = 2_000  # besides the landmarks

# One row for each batch that was made, with each writer's in the order made.
_MADE = np.dtype([("writer", np.int32), ("tick", np.int32), ("position", np.int64)])
_NUMBERED = np.dtype([("writer", np.int32), ("batch", np.int32), ("position", np.int64)])

Read = Callable[[Int32s, int], Rows | None]  # these vertices at this position or later, if in time


class Evidence(NamedTuple):
    """Of one run, from all machines."""

    scenario: Scenario
    batches: Table
    live: list[tuple[int, Rows]]  # in rising order of the position that they share
    quiet: Rows  # read after the last write


def writers_of(team: Team, scenario: Scenario) -> tuple[range, int]:
    """A member's ordinary writers, and how many giants' writers follow them. The last has all."""
    is_last = team.index == team.size - 1
    return team.part_of(scenario.writers), len(giants.writers(scenario)) if is_last else 0


def gather_evidence(team: Team, scenario: Scenario, recording: Recording, read: Read) -> Evidence:
    """Call it once every member's writes have ended."""
    sampler = _Sampler(team, scenario)
    [batches] = team.pool(_batches_made(recording))
    newest = int(batches["position"].max(initial=0))
    return Evidence(scenario, batches, sampler.live(recording.samples), sampler.quiet(read, newest))


def check(team: Team, oracle: SlicedOracle, evidence: Evidence) -> tuple[Checked, Checked]:
    """Take the oracle through the run. Only the first member gets the live and the quiet findings.

    The team need not be the one that made the run.
    """

    def compare(rows: Rows, checked: Checked) -> None:
        if len(rows.numbers) and (expected := oracle.embeddings(rows.numbers)) is not None:
            checked.compare(rows.embeddings, expected)

    writers, of_giants = writers_of(team, evidence.scenario)
    _learn(oracle, evidence, range(writers.start, writers.stop + of_giants))
    live, quiet = Checked(), Checked()
    for position, rows in evidence.live:
        oracle.advance(position)
        compare(rows, live)
    oracle.advance(int(evidence.batches["position"].max(initial=0)))
    compare(evidence.quiet, quiet)
    return live, quiet


def _batches_made(recording: Recording) -> Table:
    saved, parts = recording.writes[recording.writes["position"] != NOT_SAVED], []
    for writer, ticks in recording.ticks.items():
        made, own = np.empty(len(ticks), _MADE), saved[saved["writer"] == writer]
        made["writer"], made["tick"], made["position"] = writer, ticks, NOT_SAVED
        made["position"][own["batch"]] = own["position"]
        parts.append(made)
    return np.concatenate(parts)


def _learn(oracle: SlicedOracle, evidence: Evidence, writers: range) -> None:
    """Make these writers' saved batches again, and deal them to the slices."""
    made = evidence.batches[np.isin(evidence.batches["writer"], writers)]
    writes, ticks = np.empty(len(made), _NUMBERED), {}
    writes["writer"], writes["position"] = made["writer"], made["position"]
    for writer in writers:
        rows = np.flatnonzero(made["writer"] == writer)
        writes["batch"][rows], ticks[writer] = np.arange(len(rows)), made["tick"][rows].tolist()
    with saved_batches(evidence.scenario, writes, ticks) as (log, remade):
        batches = list(remade)
    sizes = np.array([len(each.op) for each in batches], np.int64)
    oracle.learn(concatenate(batches), np.repeat(log["position"], sizes))


class _Sampler:
    """Every member adds its quota of rows, and gets those of all."""

    def __init__(self, team: Team, scenario: Scenario) -> None:
        self._team = team
        self._scenario = scenario
        self._random = scenario.random(Purpose.SAMPLES, team.index)
        self._quota = math.ceil(ROWS_PER_POSITION / team.size)
        self._landmarks = every_landmark(scenario)
        no_embeddings = np.zeros((0, scenario.market.width), np.float32)
        self._no_rows = Rows(np.zeros(0, np.int32), np.zeros(0, np.int64), no_embeddings)

    def live(self, samples: dict[int, Rows]) -> list[tuple[int, Rows]]:
        """For some moments, the rows at the commonest position."""
        # A run that was cut short has only its first moments.
        moments = 1 + int(self._team.pool(np.array([*samples], np.int64))[0].max(initial=0))
        chosen, step = [], max(1, moments // LIVE_POSITIONS)
        for moment in range(step - 1, moments, step)[-LIVE_POSITIONS:]:
            sample = samples.get(moment, self._no_rows)
            positions, counts = self._team.pool(*np.unique(sample.positions, return_counts=True))
            if len(positions):
                distinct, places = np.unique(positions, return_inverse=True)
                position = int(distinct[np.bincount(places, counts).argmax()])
                own = select_rows(sample, sample.positions == position)
                own = thinned(own, self._landmarks, self._quota, self._random)
                chosen.append((position, Rows._make(self._team.pool(*own))))
        return sorted(chosen, key=lambda pair: pair[0])

    def quiet(self, read: Read, position: int) -> Rows:
        """The landmarks, followers of theirs, and uniformly drawn vertices. All, or none."""
        others = followers_and_others(self._scenario, self._random, self._quota)
        own_landmarks = self._landmarks[self._team.index :: self._team.size]
        rows = read(np.append(own_landmarks, others), position)
        if not self._team.pool(np.array([rows is not None]))[0].all() or rows is None:
            return self._no_rows
        return Rows._make(self._team.pool(*rows))
