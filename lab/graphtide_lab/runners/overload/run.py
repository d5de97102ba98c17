"""Finding a worker's capacities, and running a case. Each gets a new cluster and a new seed."""

import math
import secrets
import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import msgspec

from graphtide import Error
from graphtide.cluster.local import commands as local
from graphtide.cluster.status import ClusterStatus
from graphtide.metadata.worker_status import MEMORY, SETTLING_S, WorkerStatus
from graphtide.protocol.partition import Partitioner
from graphtide_lab.runners.bench.board import Progress
from graphtide_lab.runners.bench.report import live_view
from graphtide_lab.runners.bench.rig import Rig, plan_flood_rig
from graphtide_lab.runners.bench.run import check_answers, cluster_for, exercise
from graphtide_lab.runners.overload import cases, judging
from graphtide_lab.runners.overload.cases import ChoreCommand, Flood, Mix, OverloadCase, WorkerState
from graphtide_lab.runners.overload.judging import CaseFigures
from graphtide_lab.workloads.choices import Workload
from graphtide_lab.workloads.marketplace import Marketplace
from graphtide_lab.workloads.scenario import Rates, Scenario

_RAMP_WARM_UP_S, _RAMP_S, _RAMP_STEP = 4, 30, 1.15
_AFTER_A_CHORE_S = 4


class WorkerShape(NamedTuple):
    width: int
    shares: int
    scale: float
    cores: int


class Capacities(msgspec.Struct):
    """Of one warm worker. The flooding part of each mix is the most that it did."""

    shape: WorkerShape
    mixes: dict[Flood, Mix] = {}
    cold_bytes: float = 0  # what counts against its limit on memory, before any load


class NoCapacity(Error):
    """The load could not overload the worker."""


def find_capacity(known: Capacities, flood: Flood) -> None:
    """Add it to those known, which must include all before it.

    The load rises each second, until the worker has done only half of it over a span. One slow
    window, or a lag, would end it far below the capacity.
    """
    shape = known.shape
    guess = cases.first_guess(flood, shape.width, shape.cores, known.mixes)
    ramp = [guess.times(_RAMP_STEP**second) for second in range(_RAMP_S)]
    scenario = flood_scenario(shape, ramp[:1] * _RAMP_WARM_UP_S, ramp, [])
    rig, history = plan_flood_rig(shape.cores), list[Progress]()

    def is_overloaded(now: Progress) -> bool:
        history.append(now)
        if len(history) <= _RAMP_WARM_UP_S + judging.SPAN_S:
            return False
        then = history[-1 - judging.SPAN_S]
        offered = scenario.flood[len(history) - 1 - judging.SPAN_S // 2]
        done = Rates(now.updates - then.updates, now.ids_read - then.ids_read)
        return guess.factor(done) / (now.seconds - then.seconds) < guess.factor(offered) / 2

    with live_view(scenario) as view, cluster_for(scenario, rig, view, None) as cluster:
        if not known.cold_bytes:
            time.sleep(SETTLING_S)
            worker = _worker(local.status(cluster.folder))
            known.cold_bytes = worker.fullness[MEMORY] * worker.memory_limit_bytes
        recording = exercise(cluster, scenario, rig, [], view, is_overloaded).recording
    if history[-1].seconds >= scenario.total_seconds:
        raise NoCapacity(f"the worker kept up with {ramp[-1]}: give it a larger graph")
    known.mixes[flood] = guess.scaled(judging.best_factor(guess, recording, history[-1].seconds))


def run_case(case: OverloadCase, known: Capacities) -> CaseFigures:
    capacity = known.mixes[case.flood]
    scenario = flood_scenario(known.shape, *cases.phases(case, capacity))
    rig: Rig = plan_flood_rig(known.shape.cores)
    if case.state is WorkerState.FULL:
        rig = replace(rig, memory_limit_bytes=round(known.cold_bytes / cases.FULL))
    with live_view(scenario) as view:
        with cluster_for(scenario, rig, view, None) as cluster, ExitStack() as stack:
            chore = case.chore and _Chore(case.chore, cluster.folder, stack)
            is_over: Callable[[Progress], bool] = chore.is_over if chore else lambda _: False
            evidence = exercise(cluster, scenario, rig, [], view, is_over)
        checks = check_answers(scenario, evidence, view)
    found = judging.judge(
        case, capacity, scenario, evidence.recording, checks, evidence.audit_failures
    )
    found.memory = _worker(evidence.status).fullness[MEMORY]
    found.chore_s = chore.took_s if chore else None
    return found


class _Chore:
    """Runs the command after the warm-up, on the load's cores."""

    def __init__(self, command: ChoreCommand, folder: Path, stack: ExitStack) -> None:
        self.took_s = math.inf  # until it has succeeded
        target = [] if command is ChoreCommand.VERIFY else [str(folder.parent / command.value)]
        self._words = [sys.executable, "-m", "graphtide", command, "--dir", str(folder), *target]
        self._stack = stack
        self._process: subprocess.Popen[bytes] | None = None

    def is_over(self, now: Progress) -> bool:
        into_s = now.seconds - cases.WARM_UP_S
        if into_s >= 0 and self._process is None:
            self._process = self._stack.enter_context(
                subprocess.Popen(self._words, stdout=sys.__stderr__)
            )
            self._stack.callback(self._process.kill)
        code = self._process.poll() if self._process else None
        if code == 0:
            self.took_s = min(self.took_s, into_s)
        return bool(code) or into_s >= self.took_s + _AFTER_A_CHORE_S


def flood_scenario(
    shape: WorkerShape, warm_up: list[Rates], measured: list[Rates], recovery: list[Rates]
) -> Scenario:
    market = Marketplace(shape.shares, secrets.randbits(32), shape.width, shape.scale)
    return Scenario(
        Workload.OVERLOAD,
        market,
        workers=1,
        updates_per_second=measured[0].updates,
        reads_per_second=measured[0].ids,
        seconds=len(measured),
        warm_up_seconds=len(warm_up),
        recovery_seconds=len(recovery),
        partitioner=Partitioner.seeded(market.seed),
        flood=(*warm_up, *measured, *recovery),
    )


def _worker(status: ClusterStatus) -> WorkerStatus:
    return next(node.worker for node in status.nodes if node.worker)
