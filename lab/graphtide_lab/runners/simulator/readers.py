"""Trials in which readers run between the kernels of a window, and not only between its rounds.

A lone worker has no round after its window's first, and no worker has one between the last layer
and the publication. So only these trials see what a reader's thread may see there.
"""

import random
from collections import Counter
from collections.abc import Callable
from copy import deepcopy
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.overlays.assuming import Assumer
from graphtide.dataflow.overlays.publication import Base
from graphtide.dataflow.serving.inspection import stored_edges, stored_features
from graphtide.dataflow.serving.reader import Reader
from graphtide.dataflow.worker import Worker
from graphtide.kernels.threads import Pool, T
from graphtide.model.program import Program
from graphtide.protocol.arrays import Bools, Int64s
from graphtide.protocol.schema import TYPE_SHIFT
from graphtide.protocol.updates import Batch, Op, take
from graphtide_lab.checkers.oracle import Reference
from graphtide_lab.checkers.program_oracle import ProgramOracle
from graphtide_lab.checkers.stored_edges import Edge, Numbers
from graphtide_lab.runners.simulator.replica import LARGEST_GRAIN
from graphtide_lab.runners.simulator.sizes import tiny_sizes
from graphtide_lab.runners.simulator.trial import CACHES, Setup, Trial, Violation

# With a least length, layers differ in whom they cache. Without, all cache the same vertices.
_CACHES = (CacheTuning(100, 1, 0), CacheTuning(100, 1, 1), CacheTuning(0.3, 1, 0), *CACHES[1:3])
_ASSUMED = 2  # updates


class _InterruptedPool(Pool):
    """Calls a function after each kernel. Its helpers never start, so a seed repeats."""

    def __init__(self, cores: int, interrupt: Callable[[Pool], None]) -> None:
        super().__init__(cores, lambda _: None, LARGEST_GRAIN)
        self._interrupt = interrupt

    def share(
        self, count: int, grain: int, kernel: Callable[..., T], *arguments: Any, per_thread: int = 0
    ) -> list[T]:
        results = super().share(count, grain, kernel, *arguments, per_thread=per_thread)
        if results:
            self._interrupt(self)
        return results


class _Answers(NamedTuple):
    """To the questions that are asked at one position."""

    features: dict[int, Numbers]
    edges: list[Edge]
    assumed: Batch
    ends: Int64s  # of its updates
    assuming: Reference  # for those


class ReadersTrial(Trial):
    """Also judges reads, `assuming`, `features` and `edges` in the middle of windows."""

    def __init__(self, seed: int, setup: Setup) -> None:
        self._answers: list[_Answers] = []
        super().__init__(seed, setup)
        assert setup.program is not None
        assert setup.tuning.hub_order is not None
        self._random, model = np.random.default_rng(seed), self._model
        self._reader, self._assumer = (
            Reader(model, setup.tuning.hub_order, Pool(), 0),
            Assumer(model),
        )
        self._verified: dict[tuple[int, int], bytes] = {}  # by worker and position
        oracle, batches = ProgramOracle(setup.program), self._unsent[::-1]
        fullest = max(batches, key=lambda batch: len(_assumable(batch)))
        for position in range(len(batches) + 1):
            clock = self.replica.log.clock_at(position)
            if position:
                oracle.apply(batches[position - 1], clock)
            rows = np.sort(self._random.permutation(_assumable(fullest))[:_ASSUMED])
            self._answers.append(
                _answers(oracle, take(fullest, rows, model.schema.without_text()), clock)
            )

    def _new_pool(self, cores: int) -> Pool:
        return _InterruptedPool(cores, self._interrupt)

    def _is_read(self, worker: Worker) -> Bools:
        """Clients turn to other vertices every few positions, so caches admit and evict."""
        turn = np.arange(len(self._ids)) + worker.position // 3
        return np.where(turn % 3, super()._is_read(worker), False)

    def _interrupt(self, pool: Pool) -> None:
        if not self._answers:  # the workers are still being made
            return
        worker = self.replica.workers[self.replica.stepping]
        if worker.graph.pool is pool and worker.published is not None:
            self._read_all(worker, worker.published)
            self._ask(worker)

    def _read_all(self, worker: Worker, position: int) -> None:
        """With no memo, and unnoticed by the cache. One position always has the same bits."""
        view, owned = worker.reader._published().last_layer, self._owners == worker.index
        self._reader.publish(position, view._replace(cached=view.cached.unnoticed()))
        self._reader.names = worker.graph.names
        rows = self._reader.read(self._spelling.rows(self._ids[owned]))[1]
        if (worker.index, position) not in self._verified:
            self._judge(position, owned, rows)
        if self._verified.setdefault((worker.index, position), rows.tobytes()) != rows.tobytes():
            raise Violation(f"a read during a window gave other rows at position {position}")
        self.events["reads between kernels"] += 1

    def _ask(self, worker: Worker) -> None:
        if self._setup.workers == 1:
            worker.publication.keep_totals()
        with worker.publication.visit() as base:
            if base and self._setup.workers == 1:
                self._assumer.names = worker.graph.names
                self._assume(base, self._answers[base.position])
            if base and base.graph.is_quiet and (self._owners == worker.index).any():
                vertex = int(self._random.choice(self._ids[self._owners == worker.index]))
                self._inspect(worker, base, vertex, self._answers[base.position])

    def _assume(self, base: Base, right: _Answers) -> None:
        if len(right.ends) == 0:
            return
        asked = self._spelling.rows(right.ends), self._spelling.batch(right.assumed)
        if (rows := self._assumer.read_quickly(base, *asked)) is not None:
            if right.assuming.wrong(rows).any():
                raise Violation(f"`assuming` is wrong at position {base.position}")
            self.events["assumptions during windows"] += not base.graph.is_quiet

    def _inspect(self, worker: Worker, base: Base, vertex: int, right: _Answers) -> None:
        graph, asked = worker.graph, self._spelling.rows(np.array([vertex]))
        vertex_type = (vertex >> TYPE_SHIFT) * graph.schema.is_typed
        [features] = stored_features(base, graph, vertex_type, asked)
        if (features != np.array(right.features.get(vertex, 0.0))).any():
            raise Violation(f"the features of {vertex} are wrong at position {base.position}")
        listed, found = stored_edges(base, graph, asked, 1 << 20), Counter[Edge]()
        for end in "src", "dst":
            listed.newest[end] = self._spelling.integers(graph, listed.newest[end])
        for src, dst, kind, copies in listed.newest[["src", "dst", "kind", "copies"]].tolist():
            found[src, dst, kind] += copies
        edges = Counter(edge for edge in right.edges if vertex in edge[:2])
        if not (found <= edges if listed.split_edition else found == edges):
            raise Violation(f"the edges of {vertex} are wrong at position {base.position}")
        self.events["inspections"] += 1


def _assumable(batch: Batch) -> Int64s:
    return np.flatnonzero((batch.op == Op.ADD_EDGE) | (batch.op == Op.SET_FEATURES))


def _answers(oracle: ProgramOracle, assumed: Batch, clock: int) -> _Answers:
    ends = np.append(assumed.src, assumed.dst[assumed.op == Op.ADD_EDGE])
    (later := deepcopy(oracle)).apply(assumed, clock)
    edges = [copy[:3] for copy in oracle.stored]
    return _Answers(dict(oracle.features), edges, assumed, ends, later.reference(ends))


def setup_for_readers(seed: int, program: Program, workers: int | None = None) -> Setup:
    """The one that belongs to a seed. Windows are many and small, as under a real load."""
    pick, drawn = random.Random(seed + 0.25).choice, Setup.draw(seed)
    tuning = drawn.tuning._replace(
        hub_order=pick((2, 3, 4, 4)),
        dense_fraction=pick((0.3, 1e9, 1e9, 1e9)),
        cache=pick(_CACHES),
        budget=pick((*[Budget()] * 5, Budget(old_bytes=8000))),
    )
    return replace(
        drawn,
        vertices=pick((12, 40, 100)),
        batches=20,
        crashes=pick((0, 1, 3)),
        cores=pick((1, 2)),
        unsplits=pick((False, tuning.giant_length == 16)),
        has_flood=seed % 10 == 9,
        workers=workers or pick((1, 1, 2, 2, 3, 5)),
        windows_per_batch=4,
        tuning=tuning,
        program=program,
        clears=True,
    )


def run_with_readers(seed: int, setup: Setup) -> Counter[str]:
    """Run such a trial at tiny sizes, and count what happened in it."""
    with tiny_sizes(seed):
        return ReadersTrial(seed, setup).run_and_count()
