"""The dataflow against the oracle at every position, with delays, pauses and crashes."""

import itertools
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from graphtide.dataflow import vertex_cuts
from graphtide.dataflow.operators.deltas import Deltas
from graphtide.dataflow.operators.hubs import HubUpdate
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.worker import Tuning
from graphtide.graph import index as index_module
from graphtide.graph.vertex_cut import Outdated
from graphtide_lab.runners.simulator.sizes import small_pieces
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation, run_trial
from tests.lab.chaos.planted.queued import Queued

DELTAS_ONLY = Setup(
    workers=3, width=16, depth=2, vertices=40, batches=8, tuning=Tuning(2, 1e9), crashes=0
)


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_trials_are_exact_and_reach_every_mechanism(first_seed):
    events = sum((run_trial(seed) for seed in range(first_seed, first_seed + 50)), Counter())
    for name in ("crashes", "pauses", "deltas", "dense_passes", "segments_repaired", "audits"):
        assert events[name] > 0
    assert events["resumptions"] > 0
    assert events["split"] > 0
    assert events["images in slices"] > 0
    assert events["dumps"] > 0
    assert min(events["feed removals"], events["feeds that caught up"]) > 50
    assert events["shrunk caches"] > 50


def unsplitting(seed):
    setup = Setup.draw(seed)
    tuning, workers = setup.tuning._replace(giant_length=16), min(setup.workers, 5)
    return replace(
        setup, workers=workers, tuning=tuning, batches=40, windows_per_batch=3, unsplits=True
    )


@pytest.mark.slow
def test_vertices_leave_the_split_list_amid_crashes():
    events = Counter()
    for seed in range(300, 310):
        trial = Trial(seed, unsplitting(seed))
        trial.run()
        events += trial.events
    assert min(events[name] for name in ("unsplit", "crashes", "pauses")) > 0


def test_a_graph_that_is_given_up_for_no_reason_fails_the_trial(monkeypatch):
    """Starting again from a snapshot would hide it, since the answers stay right."""
    follow_list, calls = vertex_cuts.follow_list, itertools.count()

    def outdated_once(*given, **named):
        if next(calls) == 0:
            raise Outdated("planted")
        follow_list(*given, **named)

    monkeypatch.setattr(vertex_cuts, "follow_list", outdated_once)
    with pytest.raises(Violation, match="planted"):
        Trial(300, replace(unsplitting(300), unsplits=False)).run()


@pytest.mark.parametrize("workers", range(1, 17))
def test_any_number_of_workers(workers):
    Trial(workers, replace(DELTAS_ONLY, workers=workers)).run()


@pytest.mark.slow
@pytest.mark.parametrize("workers", range(2, 17))
def test_any_number_of_workers_with_carriers(workers):
    tuning = DELTAS_ONLY.tuning._replace(most_direct=1)
    Trial(workers, replace(DELTAS_ONLY, workers=workers, tuning=tuning)).run()


@pytest.mark.slow
@pytest.mark.parametrize("fatal_fraction", [0, 1], ids=["pause", "crash"])
def test_a_crash_at_every_step(fatal_fraction):
    setup = replace(DELTAS_ONLY, workers=2, batches=4, fatal_fraction=fatal_fraction)
    undisturbed = Trial(7, setup)
    undisturbed.run()
    assert all(worker.counters.windows >= 3 for worker in undisturbed.replica.workers)
    for step in range(undisturbed.steps):
        trial = Trial(7, setup)
        trial.run(crash_steps={step})
        assert trial.events["crashes"] + trial.events["pauses"] == 1


def shrink_pieces(monkeypatch, slice_bytes=500):
    """A trial's graph is too small to fill a piece of the real size."""
    for name, value in small_pieces(slice_bytes).items():
        monkeypatch.setattr(name, value)


@pytest.mark.slow
def test_rounds_and_changes_that_come_in_many_pieces(monkeypatch):
    shrink_pieces(monkeypatch)
    reached, compute_on, next_task = set(), Layer.compute_on, HubUpdate.next_task

    def noting_compute_on(layer, thread, vertices):
        is_split = len(layer._graph.split_ranks) > 0
        reached.add("a slice before partials" if is_split else "a streamed slice")
        compute_on(layer, thread, vertices)

    def noting_next_task(update):
        if task := next_task(update):
            reached.add("early deltas")
        return task

    monkeypatch.setattr(Layer, "compute_on", noting_compute_on)
    monkeypatch.setattr(HubUpdate, "next_task", noting_next_task)
    for seed in range(200, 225):  # cached vertices are not streamed, and have a test of their own
        setup = Setup.draw(seed)
        Trial(seed, replace(setup, tuning=setup.tuning._replace(cache=Tuning().cache))).run()
    assert reached == {"a streamed slice", "a slice before partials", "early deltas"}


@pytest.mark.slow
def test_the_tighter_containers_of_large_replicas(monkeypatch):
    monkeypatch.setattr(index_module, "_MOST_WITH_LOOSE_LOAD", 0)
    for seed in range(225, 240):
        Trial(seed, replace(Setup.draw(seed), has_flood=True)).run()


@pytest.mark.parametrize("times", [0, 2], ids=["lost", "applied twice"])
@pytest.mark.parametrize("seed", range(10))
def test_a_planted_delta_is_caught(monkeypatch, times, seed):
    """The victim is a hub that takes deltas: any other is scanned in that window."""
    apply, planted = Deltas._apply, []

    def faulty(deltas, targets, queues, count):
        if count and not planted:
            queued, (rows, undo, slots) = Queued(targets, queues), targets.hubs.versions[:3]
            old, new = undo[slots[queued.senders] - 1], rows[queued.senders]
            is_large = (np.abs(old - new) > 0.1).any(axis=1)
            if (victims := np.flatnonzero(queued.are_pushes & queued.are_taken & is_large)).size:
                planted.append(victims[0])
                queued.repeat(victims[0], times)
        apply(deltas, targets, queues, count)

    monkeypatch.setattr(Deltas, "_apply", faulty)
    with pytest.raises(Violation, match="are wrong at position"):  # by a read, not by an audit
        Trial(seed, replace(DELTAS_ONLY, batches=20)).run()
    assert planted
