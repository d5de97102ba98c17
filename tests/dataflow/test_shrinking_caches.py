"""Caches give their memory back when the budget shrinks, and no row changes for it."""

import weakref
from dataclasses import replace
from itertools import cycle

import numpy as np
import pytest

from graphtide.dataflow.operators.cache import CacheTuning
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.reserve import reserve_for
from graphtide.dataflow.worker import Budget, Worker
from graphtide.protocol.updates import Op
from graphtide_lab.runners.simulator.trial import Setup, Trial
from tests.dataflow.test_reserve import Lone, ring
from tests.programs import FAMILIES


def test_an_idle_worker_frees_its_caches_and_fills_them_again_when_it_may():
    lone, ids = Lone(is_whole=True), np.arange(1000)
    lone.write(Op.SET_FEATURES, ids, rows=np.random.default_rng(0).random((1000, 16), np.float32))
    lone.write(Op.ADD_EDGE, *ring(len(ids), np.arange(1, 150)))
    lone.restart()
    worker, before = lone.worker, lone.worker.read(ids)[1]
    assert all(len(layer.cache.members) for layer in worker.layers)
    held = [weakref.ref(layer.cache.aggregates.totals.counts.base) for layer in worker.layers]
    held.append(weakref.ref(worker.layers[-1].cache.outputs.unpublished.rows.base))
    worker.budget = Budget(cache_fraction=0)
    for _ in range(10):
        lone._replica.step()
    assert [each() is None for each in held] == [True] * 3
    assert reserve_for(worker).cache_bytes == 0
    assert np.array_equal(worker.read(ids)[1], before)
    worker.budget = Budget(cache_fraction=0.5)
    for _ in range(3):
        worker.read(ids)
        lone.write(Op.REMOVE_EDGE, [0], [500])
    assert len(worker.layers[-1].cache.members) == 500
    assert np.array_equal(worker.read(ids)[1], before)


@pytest.mark.slow
@pytest.mark.parametrize(("workers", "family"), [(1, None), (3, None), (2, "gat")])
def test_workers_that_keep_dropping_their_caches_stay_exact(monkeypatch, workers, family):
    fractions, window, drop, dropped = (
        cycle([1, 1, 1, 1, 0.25, 1, 0]),
        Worker.window,
        Layer.drop_cache,
        [],
    )

    def with_a_new_budget(worker, feed):
        worker.budget = worker.budget._replace(cache_fraction=next(fractions))
        return window(worker, feed)

    monkeypatch.setattr(Worker, "window", with_a_new_budget)
    monkeypatch.setattr(Layer, "drop_cache", lambda *given: dropped.append(drop(*given)))
    for seed in range(3):
        setup = replace(Setup.draw(seed), workers=workers, vertices=40, batches=30, cores=1)
        tuning = setup.tuning._replace(hub_order=4, cache=CacheTuning(10, 0, 0))
        program = FAMILIES[family]() if family else None
        Trial(seed, replace(setup, tuning=tuning, program=program)).run()
    assert len(dropped) > 5
