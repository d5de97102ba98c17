"""The dataflow against the oracle at every position, with delays, pauses and crashes."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from graphtide.dataflow import deltas, mirrors, multicast, reading, rounds
from graphtide.dataflow.exchange.routing import Router
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.ports import UNLIMITED
from graphtide.dataflow.worker import Tuning
from graphtide.graph import index as index_module
from graphtide.graph import partition
from graphtide.graph import subscribers as subscribers_module
from graphtide.graph.blocks import NUMBER_SHIFT, ORDER_SHIFT
from graphtide.graph.index import Index
from graphtide.graph.partition import Partition
from graphtide.graph.subscribers import MANY, Subscribers
from graphtide.lab.simulator.trial import Setup, Trial, Violation, run_trial

DELTAS_ONLY = Setup(
    workers=3, width=16, depth=2, vertices=40, batches=8, tuning=Tuning(2, 1e9), crashes=0
)


@pytest.mark.parametrize("first_seed", range(0, 200, 50))
def test_random_trials_are_exact_and_reach_every_mechanism(first_seed):
    events = sum((run_trial(seed) for seed in range(first_seed, first_seed + 50)), Counter())
    for name in ("crashes", "pauses", "deltas", "dense_passes", "segments_repaired", "audits"):
        assert events[name] > 0
    assert events["resumptions"] > 0
    assert events["spread"] > 0


@pytest.mark.parametrize("workers", range(1, 17))
def test_any_number_of_workers(workers):
    Trial(workers, replace(DELTAS_ONLY, workers=workers)).run()


@pytest.mark.parametrize("workers", range(2, 17))
def test_any_number_of_workers_with_carriers(workers):
    tuning = DELTAS_ONLY.tuning._replace(most_direct=1)
    Trial(workers, replace(DELTAS_ONLY, workers=workers, tuning=tuning)).run()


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


def test_rounds_and_changes_that_come_in_many_pieces(monkeypatch):
    """A trial's graph is too small to fill a piece of the real size."""
    monkeypatch.setattr(multicast, "_CHUNK_BYTES", 500)
    monkeypatch.setattr(multicast, "CARRIED_BYTES", 4000)
    monkeypatch.setattr(rounds, "MAX_CHUNK_BYTES", 1000)
    monkeypatch.setattr(partition, "_ARCS_AT_ONCE", 50)
    monkeypatch.setattr(mirrors, "_LAST_FIRST_SLOT", 40)
    monkeypatch.setattr(reading, "_IDS_AT_ONCE", 7)
    for seed in range(200, 225):
        run_trial(seed)


def test_the_tighter_containers_of_large_replicas(monkeypatch):
    monkeypatch.setattr(subscribers_module, "_MOST_WITH_WHOLE_BYTES", 0)
    monkeypatch.setattr(index_module, "_MOST_WITH_LOOSE_LOADS", 0)
    for seed in range(225, 240):
        Trial(seed, replace(Setup.draw(seed), has_flood=True)).run()


@pytest.mark.parametrize("times", [0, 2], ids=["lost", "applied twice"])
@pytest.mark.parametrize("seed", range(10))
def test_a_planted_delta_is_caught(monkeypatch, times, seed):
    """The victim is a hub that keeps its shape: any other sum may be rescanned in its window."""
    run, apply_rows, reshaped, planted = Layer.run, deltas.apply_rows, {}, []

    def noting_run(layer, changes):
        reshaped[id(layer.aggregators.totals.sums)] = changes.reshaped
        return run(layer, changes)

    def faulty(state, sources, mirrored, mirrors, rows, row_of, targets):
        homes = targets >> NUMBER_SHIFT
        is_hub = (sources.heads[homes] >> ORDER_SHIFT & 31) > sources.short_order
        keeps_shape = ~np.isin(homes, reshaped[id(state.sums)])
        is_large = (np.abs(mirrored[mirrors] - rows) > 0.1).any(axis=1)[row_of]
        copies = np.ones(len(targets), int)
        if (victims := np.flatnonzero(is_hub & keeps_shape & is_large)).size and not planted:
            planted.append(victims[0])
            copies[victims[0]] = times
        row_of, targets = row_of.repeat(copies), targets.repeat(copies)
        apply_rows(state, sources, mirrored, mirrors, rows, row_of, targets)

    monkeypatch.setattr(Layer, "run", noting_run)
    monkeypatch.setattr(deltas, "apply_rows", faulty)
    with pytest.raises(Violation, match="are wrong at position"):  # by a read, not by an audit
        Trial(seed, replace(DELTAS_ONLY, batches=20)).run()
    assert planted


def take_a_full_count_as_proof_of_a_mirror(change, subscribers, homes, workers, copies):
    was_full = subscribers._counts.array[homes, workers] == MANY
    return change(subscribers, homes, workers, copies) & ~was_full


def count_down_from_a_full_count(change, subscribers, homes, workers, copies):
    counts = subscribers._counts.array
    counts[homes, workers] -= (counts[homes, workers] == MANY) & (copies < 0)
    return change(subscribers, homes, workers, copies)


def keep_the_cells_of_released_ids(release, index, numbers):
    table = index.table
    release(index, numbers)
    index.table = table


def leave_gaps_in_the_table(_, index, numbers):
    index.table[np.isin(index.table[:, 1], numbers)] = 0
    index._free_up(numbers)


def demote_without_moving_the_arcs(reclassify, graph):
    graph.is_hub.array[:] &= graph.sources.are_hashed(np.arange(len(graph.is_hub.array)))
    return reclassify(graph)


def overwrite_without_warning(warn, reader, undo):
    warn(reader, undo._replace(rows=undo.rows[:-1]))


def forget_what_came_before_a_top_up(apply, graph, records, features, changes):
    changes.featured = changes.featured[:0]
    apply(graph, records, features, changes)


def drop_records_from_beyond_the_window(release, router, after, end):
    due = release(router, after, end)
    release(router, after, UNLIMITED)
    return due


@pytest.mark.parametrize(
    ("owner", "method", "bug", "dense_fraction"),
    [
        (Subscribers, "change", take_a_full_count_as_proof_of_a_mirror, 1e9),
        (Subscribers, "change", count_down_from_a_full_count, 1e9),
        (Index, "release", keep_the_cells_of_released_ids, 1e9),
        (Index, "release_in_place", leave_gaps_in_the_table, 1e9),
        (Partition, "_reclassify", demote_without_moving_the_arcs, 1e9),
        (reading.Reader, "warn", overwrite_without_warning, 0.0),
        (Partition, "apply", forget_what_came_before_a_top_up, 0.0),
        (Router, "release", drop_records_from_beyond_the_window, 1e9),
    ],
)
def test_a_bug_in_a_rare_mechanism_is_caught(monkeypatch, owner, method, bug, dense_fraction):
    setup = replace(DELTAS_ONLY, batches=20, tuning=Tuning(2, dense_fraction), has_flood=True)
    right = getattr(owner, method)
    monkeypatch.setattr(owner, method, lambda *arguments: bug(right, *arguments))
    with pytest.raises(Violation):
        for seed in range(10):
            Trial(seed, setup).run()
