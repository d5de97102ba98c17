"""Caches give their memory back when the budget shrinks, and no row changes for it."""

import threading
import weakref
from dataclasses import replace
from itertools import cycle

import numpy as np
import pytest

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.operators.cache import Cache, CacheTuning
from graphtide.dataflow.reserve import reserve_for
from graphtide.dataflow.worker import Worker
from graphtide.protocol.updates import Op
from graphtide.system.memory import resident_bytes
from graphtide_lab.runners.simulator.readers import run_with_readers, setup_for_readers
from graphtide_lab.runners.simulator.sizes import tiny_sizes
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation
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


def filled(vertices, steps):
    """A worker whose last layer has cached every vertex."""
    lone, ids = Lone(is_whole=True), np.arange(vertices)
    for layer in lone.worker.layers:
        layer.cache.tuning = layer.cache.tuning._replace(share=100)
    lone.write(Op.SET_FEATURES, ids, rows=np.random.default_rng(0).random((vertices, 16), "f"))
    lone.write(Op.ADD_EDGE, *ring(vertices, np.arange(1, steps)))
    cache = lone.worker.layers[-1].cache
    while len(cache.members) < vertices:
        lone.worker.read(ids)
        lone.write(Op.REMOVE_EDGE, [0], [vertices // 2])
    return lone, ids, cache


def shrink_to(lone, fraction):
    lone.worker.budget = Budget(cache_fraction=fraction)
    for _ in range(100):
        lone._replica.step()


def test_a_cache_keeps_the_vertices_that_were_read_last():
    lone, ids, cache = filled(1000, 60)
    lone.write(Op.SET_FEATURES, ids[::50], rows=np.ones((20, 16), np.float32))
    lone.write(Op.SET_FEATURES, ids[::50], rows=np.zeros((20, 16), np.float32))
    before = lone.worker.read(ids[3::4])[1]
    shrink_to(lone, 0.25)
    assert sorted(lone.worker.graph.ids[cache.members.vertices[1:]]) == ids[3::4].tolist()
    assert np.array_equal(lone.worker.read(ids[3::4])[1], before)


def test_shrinking_gives_the_memory_back_in_steps_while_reads_stay_right(monkeypatch):
    lone, ids, cache = filled(100_000, 20)
    before, shrink, sizes = lone.worker.read(ids)[1], Cache.shrink, [len(ids)]
    is_over, are_right = threading.Event(), []

    def noting_shrink(cache):
        moved = shrink(cache)
        sizes.extend([len(cache.members)] * bool(cache.outputs))
        return moved

    def read():
        while not (is_over.is_set() and are_right):
            are_right.append(np.array_equal(lone.worker.read(ids[::97])[1], before[::97]))

    monkeypatch.setattr(Cache, "shrink", noting_shrink)
    reader, held_bytes = threading.Thread(target=read), resident_bytes()
    reader.start()
    try:
        shrink_to(lone, 0.25)
    finally:
        is_over.set()
        reader.join()
    assert all(are_right)
    assert sizes[-1] == cache.held_size == len(ids) // 4
    assert -np.diff(sizes).min() <= len(ids) / 16
    assert held_bytes - resident_bytes() > 0.4 * len(ids) * cache.slot_bytes
    assert np.array_equal(lone.worker.read(ids)[1], before)


def run_shrinking_trials(monkeypatch, workers, family):
    """Returns how many vertices were moved to another slot."""
    fractions = cycle([1, 1, 1, 0.7, 0.25, 1, 1, 0.1, 1, 0])
    window, shrink, moved = Worker.window, Cache.shrink, []

    def with_a_new_budget(worker, feed):
        worker.budget = worker.budget._replace(cache_fraction=next(fractions))
        return window(worker, feed)

    def noting_shrink(*given):
        moved.append(shrink(*given))
        return moved[-1]

    monkeypatch.setattr(Worker, "window", with_a_new_budget)
    monkeypatch.setattr(Cache, "shrink", noting_shrink)
    for seed in range(3):
        setup = replace(Setup.draw(seed), workers=workers, vertices=40, batches=30, cores=1)
        tuning = setup.tuning._replace(hub_order=4, cache=CacheTuning(10, 0, 0))
        program = FAMILIES[family]() if family else None
        with tiny_sizes(seed):
            Trial(seed, replace(setup, tuning=tuning, program=program)).run()
    return sum(map(len, moved))


@pytest.mark.slow
@pytest.mark.parametrize(("workers", "family"), [(1, None), (3, None), (2, "gat")])
def test_workers_that_keep_shrinking_their_caches_stay_exact(monkeypatch, workers, family):
    assert run_shrinking_trials(monkeypatch, workers, family) > 20


def test_a_move_that_leaves_the_embedding_behind_is_caught(monkeypatch):
    shrink = Cache.shrink
    monkeypatch.setattr(Cache, "shrink", lambda *given: shrink(*given)[:0])
    with pytest.raises(Violation):
        run_shrinking_trials(monkeypatch, 1, None)


@pytest.mark.slow
def test_reads_after_every_kernel_are_exact_while_caches_shrink():
    setups = [setup_for_readers(seed, FAMILIES["typed weighted"]()) for seed in range(6)]
    trials = (run_with_readers(seed, replace(it, shrinks=True)) for seed, it in enumerate(setups))
    assert sum(events["shrunk caches"] for events in trials) > 5
