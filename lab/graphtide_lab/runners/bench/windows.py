"""A worker's windows alone: one process, with no log, no sockets and no clients.

Every window holds the same span of a rig's stream, so runs can be compared with each other
and with the yardstick. The batches are made between windows, and that is not timed. After each
window come the reads of its span, from which the worker learns what to cache.
"""

import cProfile
import gc
import heapq
import resource
import statistics
import time
from collections.abc import Iterator
from contextlib import nullcontext
from dataclasses import asdict
from functools import partial
from itertools import chain, pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from graphtide.dataflow.in_process import run_together
from graphtide.dataflow.ports import UNLIMITED, EmptyFeed, Offer
from graphtide.dataflow.warmup import compile_for, compile_kernels
from graphtide.dataflow.worker import Start, Worker
from graphtide.kernels.threads import Pool
from graphtide.model.files import load_model
from graphtide.model.weights import Model
from graphtide.node.tuning import keep_freed_memory, share_interpreter_promptly
from graphtide.protocol.batches import Batches
from graphtide.protocol.updates import Batch, check
from graphtide_lab.checkers.replay import Checked, replaying, sampled_vertices
from graphtide_lab.runners.bench.figures import MIB
from graphtide_lab.runners.bench.records import MOVED_CLOCK, WRITE, Rows, Table
from graphtide_lab.runners.bench.run import Watcher
from graphtide_lab.workloads import giants
from graphtide_lab.workloads.changes import Changes
from graphtide_lab.workloads.loading import GeneratedGraph
from graphtide_lab.workloads.marketplace import START
from graphtide_lab.workloads.requests import COPIES, TAKEN_OVER, Request, shopper_requests
from graphtide_lab.workloads.scenario import TICK_MS, TICKS_PER_SECOND, Scenario
from graphtide_lab.workloads.writers import open_stream

COUNTED = ("records", "deltas", "arcs_scanned", "cells_searched", "outputs")

_CHUNKS_AHEAD = 4


class Phase(msgspec.Struct):
    ms: float = 0.0
    cpu_ms: float = 0.0
    gathered_rows: float = 0


class Reads(msgspec.Struct):
    """Whole requests on one thread, so with a call from Python for each."""

    ns: float = 0  # for each id
    p99_ms: float = 0  # of the requests
    cpu_ms: float = 0  # of them all


class Window(msgspec.Struct):
    ms: float
    cpu_ms: float
    phases: dict[str, Phase]
    counted: dict[str, int]
    cached: list[int]  # vertices, in each layer
    reads: Reads = msgspec.field(default_factory=Reads)  # after it


class WindowsOutcome(msgspec.Struct):
    """What `--json` writes."""

    scenario: Scenario
    cores: int
    median_ms: float
    cpu_with_reads_ms: float  # the mean, of a window and the reads of its span
    median_phases: dict[str, Phase]
    windows: list[Window]
    load_seconds: float
    read_ns: float  # for each id of the base reads, on one thread
    peak_mib_per_share: float  # of the whole process, loading included
    checked: Checked | None


class _Timed(NamedTuple):
    load_seconds: float
    windows: list[Window]
    peak_bytes: int
    answers: Rows


class _Log(EmptyFeed):
    """Every writer's batches, tick by tick. It keeps the record that the oracle needs."""

    def __init__(self, scenario: Scenario, model: Model) -> None:
        self._scenario, self._schema = scenario, model.schema
        self._giants = giants.writers(scenario)
        writers = [*range(scenario.writers), *self._giants]
        self._streams = {writer: open_stream(scenario, writer) for writer in writers}
        self._batches: list[tuple[int, Batch]] = []
        self._clock = 0
        self._cuts: list[Batches] = []
        self._writes: list[tuple[float, ...]] = []
        self.ticks: dict[int, list[int]] = {writer: [] for writer in writers}

    @property
    def writes(self) -> Table:
        return np.array(self._writes, WRITE)

    def fill(self, ticks: range) -> None:
        for tick in ticks:
            if self._scenario.moves_clock(0, tick):
                self._clock, due = (
                    (START + tick * TICK_MS).astype(int).item(),
                    tick / TICKS_PER_SECOND,
                )
                self._writes.append((0, MOVED_CLOCK, 0, due, 0, 0, len(self._writes) + 1))
            apart = [w for w, each in self._giants.items() for at in each.ticks if at == tick]
            for writer in [*range(self._scenario.writers), *apart]:
                self._append(writer, tick, self._streams[writer].batch(tick))
                self.ticks[writer].append(tick)
            cut = Batches.of(self._batches)  # as the log's feed holds them
            self._cuts.append(cut.at(self._clock) if self._schema.has_times else cut)
            self._batches = []

    def _append(self, writer: int, tick: int, changes: Changes) -> None:
        position = len(self._writes) + 1
        updates = changes.as_updates(self._scenario.market, tick * TICK_MS)
        self._batches.append((position, check(updates, self._schema)))
        self._writes.append((writer, len(self.ticks[writer]), len(changes.op), 0, 0, 0, position))

    def offer(self) -> Offer:
        return Offer(len(self._writes), behind=False)

    def peek(self, position: int) -> list[Batches]:
        return [some for cut in self._cuts if (some := cut.between(0, position))]

    def take(self, position: int) -> list[Batches]:
        taken = self.peek(position)
        self._cuts = [some for cut in self._cuts if (some := cut.between(position, UNLIMITED))]
        return taken

    def clock_at(self, position: int) -> int:
        return self._clock  # a window takes all that is offered


def run_windows(
    scenario: Scenario,
    window_s: float,
    cores: int,
    watcher: Watcher,
    profile: cProfile.Profile | None = None,
    is_checked: bool = True,
    takes_over: bool = False,
) -> WindowsOutcome:
    """The scenario's warm-up is applied first, in windows of the same length.

    If it `takes_over`, then after that the worker also gets a part of another copy's reads.
    """
    model = load_model(scenario.model())
    log = _Log(scenario, model)
    timed = _time_worker(
        scenario, model, log, _requests(scenario, takes_over), window_s, cores, watcher, profile
    )
    gc.collect()  # the worker, since the oracle may not fit beside it
    checked = Checked() if is_checked else None
    if checked:
        watcher.doing("checking answers against the oracle")
        with replaying(scenario, scenario.model(), log.writes, log.ticks) as replay:
            replay.check(timed.answers, len(log.writes), checked)
    phases = {
        name: [window.phases.get(name, Phase()) for window in timed.windows]
        for name in timed.windows[-1].phases
    }
    return WindowsOutcome(
        scenario=scenario,
        cores=cores,
        median_ms=statistics.median(window.ms for window in timed.windows),
        cpu_with_reads_ms=statistics.mean(it.cpu_ms + it.reads.cpu_ms for it in timed.windows),
        median_phases={
            name: Phase(*np.median(list(map(msgspec.structs.astuple, each)), axis=0).tolist())
            for name, each in phases.items()
        },
        windows=timed.windows,
        load_seconds=timed.load_seconds,
        read_ns=statistics.median(window.reads.ns for window in timed.windows),
        peak_mib_per_share=round(timed.peak_bytes / MIB / scenario.market.shares, 1),
        checked=checked,
    )


def _time_worker(
    scenario: Scenario,
    model: Model,
    log: _Log,
    requests: Iterator[Request],
    window_s: float,
    cores: int,
    watcher: Watcher,
    profile: cProfile.Profile | None,
) -> _Timed:
    watcher.doing("compiling kernels")
    keep_freed_memory()
    share_interpreter_promptly()
    compile_kernels()
    compile_for(model)
    began = time.monotonic()
    fill, progress = (
        GeneratedGraph(scenario.market).fill,
        partial(watcher.doing, "loading the graph"),
    )
    start = Start(0, lambda graph, _: fill(graph, progress))
    worker = Worker(model, 0, 1, start, pool=Pool(cores))
    run_together([worker.join(log)])
    worker.claim_memory()
    run_together([worker.window(log)])  # which computes everything
    load_seconds, windows = round(time.monotonic() - began, 1), []
    step = round(window_s * TICKS_PER_SECOND)
    for first in range(0, scenario.ticks, step):
        watcher.doing("running windows", first / scenario.ticks)
        log.fill(range(first, min(first + step, scenario.ticks)))
        is_timed = first >= scenario.tick_at(0)
        with profile if profile and is_timed else nullcontext():
            window = _timed_window(worker, log)
        window.reads = _timed_reads(worker, requests, (first + step) / TICKS_PER_SECOND)
        windows += [window] * is_timed
    peak_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
    numbers = sampled_vertices(scenario)
    position, embeddings = worker.read(scenario.market.ids(numbers))
    answers = Rows(numbers, np.full(len(numbers), position), embeddings)
    return _Timed(load_seconds, windows, peak_bytes, answers)


def _timed_window(worker: Worker, log: _Log) -> Window:
    marks: list[tuple[str, float, float, int]] = []

    def mark(phase: str) -> None:
        clocks = 1e3 * time.perf_counter(), 1e3 * time.process_time()
        marks.append((phase, *clocks, worker.counters.gathered_rows))

    before, cpu_s, worker.on_phase = asdict(worker.counters), time.process_time(), mark
    while worker.published != log.offer().position:
        run_together([worker.window(log)])
    mark("")
    cpu_ms, after = 1e3 * (time.process_time() - cpu_s), asdict(worker.counters)
    phases: dict[str, Phase] = {}
    for (name, began, cpu, gathered), (_, ended, cpu_after, gathered_after) in pairwise(marks):
        phase = phases.setdefault(name, Phase())
        phase.ms += ended - began
        phase.cpu_ms += cpu_after - cpu
        phase.gathered_rows += gathered_after - gathered
    counted = {name: int(after[name] - before[name]) for name in COUNTED}
    cached = [len(layer.cache.members) for layer in worker.layers]
    return Window(round(marks[-1][1] - marks[0][1], 2), round(cpu_ms, 2), phases, counted, cached)


def _requests(scenario: Scenario, takes_over: bool) -> Iterator[Request]:
    parties = sampled_vertices(scenario)
    own = chain.from_iterable(shopper_requests(scenario, 0, 1, lambda: parties))
    if not takes_over:
        return own
    blocks = shopper_requests(scenario, 1, COPIES - 1, lambda: parties, TAKEN_OVER)
    others = (each for block in blocks for each in block if each.due >= scenario.warm_up_seconds)
    return iter(heapq.merge(own, others, key=lambda request: request.due))


def _timed_reads(worker: Worker, requests: Iterator[Request], until_s: float) -> Reads:
    due, seconds = [], []
    for request in requests:
        due.append(request)
        if request.due >= until_s:
            break
    cpu_s, ids = time.process_time(), sum(len(request.ids) for request in due)
    for request in due:
        began = time.perf_counter()
        worker.read(request.ids)
        seconds.append(time.perf_counter() - began)
    if ids == 0:
        return Reads()
    cpu_ms, p99_ms = 1e3 * (time.process_time() - cpu_s), 1e3 * float(np.quantile(seconds, 0.99))
    return Reads(round(1e9 * sum(seconds) / ids), round(p99_ms, 2), round(cpu_ms, 2))
