"""Vertices that have come and gone give their numbers back: live, at rest, and in a replay."""

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.budget import Budget
from graphtide.dataflow.ports import Offer
from graphtide.dataflow.repartition import Repartition
from graphtide.dataflow.worker import Tuning
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator import replica as simulated
from graphtide_lab.runners.simulator.replica import ImageInSteps, Replica
from graphtide_lab.runners.simulator.trial import run_trial
from tests.dataflow.test_repartition import resize
from tests.dataflow.test_state import MODEL, read, write

EDGES, BATCHES = 500, 40
ONE_BATCH = Tuning(budget=Budget(numbers=0, least_additions=2 * EDGES))
IDS = np.arange(0, 2 * EDGES * (BATCHES + 1), 7)


def churn(number):
    """Remove the last batch's edges, and add as many between new vertices."""
    src = 2 * (EDGES * number + np.arange(2 * EDGES))
    ops = np.repeat([Op.REMOVE_EDGE, Op.ADD_EDGE], EDGES)
    return check(Updates(ops, src, src + 1), MODEL.schema)


@pytest.fixture(autouse=True)
def all_offered(monkeypatch):
    def offer(feed):
        feed._held = len(feed._log.batches)
        return Offer(feed._held, behind=False)

    monkeypatch.setattr(simulated._Feed, "offer", offer)


def churned(workers):
    """A replica that has published each batch, and its images from before the first."""
    replica = Replica(MODEL, workers, 0, ONE_BATCH)
    replica.run_until_quiet()
    images = [worker.image() for worker in replica.workers]
    for number in range(BATCHES):
        replica.log.batches.append(churn(number))
        replica.run_until_quiet()
    return replica, images


def most_numbers(replica):
    return max(len(worker.graph.ids) for worker in replica.workers)


@pytest.mark.slow
@pytest.mark.parametrize("workers", [1, 3])
def test_a_restart_needs_no_more_numbers_than_the_worker_had(workers):
    replica, images = churned(workers)
    before, rows = most_numbers(replica), read(replica, IDS)
    replica.replace(0, images[0])
    replica.run_until_quiet()
    assert most_numbers(replica) <= 2 * before < BATCHES * EDGES / 4
    assert np.array_equal(read(replica, IDS), rows)


@pytest.mark.slow
def test_nor_does_a_survivor_that_replays_while_it_is_read():
    ahead, _ = churned(2)
    replica = Replica(MODEL, 2, 0, ONE_BATCH)
    replica.log.batches.append(churn(0))
    replica.run_until_quiet()
    survivor, own = replica.workers[1], IDS[UNKEYED.owners(IDS, 2) == 1]
    old_rows = survivor.read(own)[1]
    replica.log.batches[:] = ahead.log.batches
    replica.replace(0, ahead.workers[0].image())
    while survivor.published == 1:
        assert np.array_equal(survivor.read(own)[1], old_rows)
        replica.step()
    replica.run_until_quiet()
    assert most_numbers(replica) <= 2 * most_numbers(ahead)
    assert np.array_equal(read(replica, IDS), read(ahead, IDS))


def test_nor_does_a_resize_from_snapshots_that_are_far_apart():
    old, (first, _) = churned(2)
    patches = {0: first, 1: old.workers[1].image()}
    replica = Replica(MODEL, 1, 0, ONE_BATCH)
    replica.log.batches += old.log.batches
    replica.replace(0, Repartition.of(patches, 2, UNKEYED))
    replica.run_until_quiet()
    assert most_numbers(replica) <= 3 * most_numbers(old)
    assert np.array_equal(read(replica, IDS), read(old, IDS))


@pytest.mark.slow
def test_trials_are_exact_when_every_idle_vertex_is_swept_at_once(monkeypatch):
    monkeypatch.setattr("graphtide.graph.idle._SWEEP_SLACK", -1000)
    for seed in range(15):
        run_trial(seed)
    for seed in range(5):
        resize(seed)


@pytest.mark.slow
def test_a_window_gives_back_all_the_numbers_that_it_frees():
    replica, ids = Replica(MODEL, 1, 0), np.arange(200_000)
    write(replica, Op.ADD_EDGE, ids[::2], ids[1::2])
    write(replica, Op.REMOVE_VERTEX, ids)
    assert replica.workers[0].graph.owned_count < len(ids) / 100


def test_a_sweep_that_a_snapshot_has_held_up_needs_no_further_write():
    replica, ids = Replica(MODEL, 1, 0), np.arange(2000)
    write(replica, Op.ADD_EDGE, ids[::2], ids[1::2])
    (worker,) = replica.workers
    copy = ImageInSteps(worker)
    copy.advance()
    write(replica, Op.REMOVE_VERTEX, ids)
    while copy.advance() is None:
        assert worker.graph.owned_count == len(ids)
    for _ in range(100):
        replica.step()
    assert worker.graph.owned_count == worker.counters.vertices == 0
