"""Resuming after an interruption: what it sends, and that the simulator sees each way to err."""

from dataclasses import replace

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow import worker as worker_module
from graphtide.dataflow.exchange import multicast
from graphtide.dataflow.exchange.packing import pack
from graphtide.dataflow.operators.layer import Layer
from graphtide.dataflow.recovery import RecoveryLevel, introduce_to_newcomers
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.graph.changes import Changes
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation
from tests.dataflow.test_simulated import shrink_pieces

MODEL = load_model(stand_in())
TROUBLED = Setup(
    workers=3,
    width=16,
    depth=2,
    vertices=40,
    batches=20,
    tuning=Tuning(2, 1e9),
    crashes=12,
    windows_per_batch=4,
)


def settled_replica(workers):
    random, ids = np.random.default_rng(0), np.arange(4000)
    src, dst = random.integers(len(ids), size=(2, 20_000))
    replica = Replica(MODEL, workers, 0)
    for updates in (
        Updates(np.full(len(ids), Op.SET_FEATURES), ids, features=random.random((len(ids), 16))),
        Updates(np.full(len(src), Op.ADD_EDGE), src, dst),
        Updates([Op.ADD_EDGE], [1], [2]),
    ):
        replica.log.batches.append(check(updates, MODEL.schema))
        replica.run_until_quiet()
    return replica


def rows_received_in_recovery(replica, lost):
    for index in lost:
        replica.replace(index, replica.workers[index].image())
    replica.new_epoch()
    before = [worker.counters.rows_received for worker in replica.workers]
    replica.run_until_quiet()
    return np.array([worker.counters.rows_received for worker in replica.workers]) - before


def rows_needed(replica):
    return np.array([len(MODEL.layers) * worker.counters.mirrors for worker in replica.workers])


def test_rows_are_packed_once_and_few_are_sent_in_vain(monkeypatch):
    replica, packed = settled_replica(8), []
    monkeypatch.setattr(multicast, "pack", lambda *it: packed.append(len(it[3])) or pack(*it))
    received = rows_received_in_recovery(replica, lost=range(8)).sum()
    needed = rows_needed(replica).sum()
    assert needed <= received < needed / 0.75
    assert sum(packed) < needed / 2


def test_survivors_are_sent_little_more_than_the_rows_of_the_newcomer():
    replica = settled_replica(8)
    received, needed = rows_received_in_recovery(replica, lost=[0]), rows_needed(replica)
    assert received[0] == needed[0]
    assert (received[1:] < needed[1:] / 6).all()


def test_a_broken_link_resends_only_the_last_window():
    replica = settled_replica(8)
    assert 0 < rows_received_in_recovery(replica, lost=[]).sum() <= 2 * 8
    assert all(worker.counters.resumptions == 1 for worker in replica.workers)


@pytest.mark.slow
@pytest.mark.parametrize("first_step", [150, 330])
def test_a_second_crash_during_a_recovery(first_step):
    setup = replace(TROUBLED, batches=6, windows_per_batch=1, fatal_fraction=0.5)
    for delay in range(1, 200, 2):
        Trial(first_step, setup).run(crash_steps={first_step, first_step + delay})


def read_after_a_cut(model, step, last_op):
    """Worker 0 hears nothing from a step of the last window on, and the others go on if they can.

    Returns every worker's rows after the recovery, and whether any had published before it.
    """
    random, ids, replica = np.random.default_rng(0), np.arange(60), Replica(model, 3, 0)
    for op, count in (Op.SET_FEATURES, 60), (Op.ADD_EDGE, 40), (last_op, 15):
        replica.run_until_quiet()
        src, dst = random.choice(ids, (2, count))
        updates = Updates(np.full(count, op), src, dst, features=random.random((count, 16)))
        replica.log.batches.append(check(updates, model.schema))
    for _ in range(step):
        replica.step()
    replica.stopped[0] = True
    for _ in range(300):
        replica.step()
    published = tuple(worker.published == 3 for worker in replica.workers)
    replica.new_epoch()
    replica.run_until_quiet()
    rows = [
        worker.read(ids[UNKEYED.owners(ids, 3) == worker.index])[1] for worker in replica.workers
    ]
    return np.concatenate(rows).tobytes(), published


def outcomes_of_a_cut_at_every_step(depth, last_op=Op.ADD_EDGE):
    model = load_model(stand_in(16, 0, depth))
    outcomes, who_published = set(), []
    while (True, True, True) not in who_published:
        rows, published = read_after_a_cut(model, len(who_published), last_op)
        outcomes.add(rows)
        who_published.append(published)
    assert (False, True, True) in who_published
    return outcomes


@pytest.mark.slow
@pytest.mark.parametrize("depth", [1, 2])
def test_a_cut_at_every_step_of_a_window_changes_no_bit(depth):
    assert len(outcomes_of_a_cut_at_every_step(depth)) == 1


@pytest.mark.slow
@pytest.mark.parametrize("is_planted", [False, True])
def test_rows_that_were_streamed_to_a_peer_that_was_cut_off_are_sent_again(monkeypatch, is_planted):
    send_rows = Layer._send_rows

    def forgetful_send_rows(layer, *arguments):
        channel = send_rows(layer, *arguments)
        layer._unconfirmed.pop()
        return channel

    shrink_pieces(monkeypatch)
    monkeypatch.setattr(Layer, "_send_rows", forgetful_send_rows if is_planted else send_rows)
    assert (len(outcomes_of_a_cut_at_every_step(2, Op.SET_FEATURES)) > 1) == is_planted


def trust_the_aggregators(monkeypatch):
    join = Worker.join

    def trusting_join(worker, feed):
        yield from join(worker, feed)
        worker._trust = RecoveryLevel.EVERYTHING

    monkeypatch.setattr(Worker, "join", trusting_join)


def take_the_last_window_as_delivered(monkeypatch):
    run = Layer.run

    def forgetful_run(layer, trust, changes):
        layer._unconfirmed = []
        return run(layer, trust, changes)

    monkeypatch.setattr(Layer, "run", forgetful_run)


def take_introductions_as_delivered(monkeypatch):
    publish = Worker._publish

    def forgetful_publish(worker):
        publish(worker)
        worker._changes = Changes()

    monkeypatch.setattr(Worker, "_publish", forgetful_publish)


def introduce_nothing_that_was_replayed(monkeypatch):
    def introduce(graph, changes, new_workers):
        changes.introduced = Changes().introduced
        introduce_to_newcomers(graph, changes, new_workers)

    monkeypatch.setattr(worker_module, "introduce_to_newcomers", introduce)


def overlook_the_newcomer(monkeypatch):
    monkeypatch.setattr(worker_module, "introduce_to_newcomers", lambda *_: None)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant", "depth"),
    [(take_the_last_window_as_delivered, 2), (take_introductions_as_delivered, 1)],
)
def test_forgetting_a_window_that_a_peer_did_not_end_is_caught(monkeypatch, plant, depth):
    plant(monkeypatch)
    assert len(outcomes_of_a_cut_at_every_step(depth)) > 1


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(5))
def test_trusting_the_aggregators_is_caught_by_every_trial(monkeypatch, seed):
    trust_the_aggregators(monkeypatch)
    with pytest.raises(Violation):
        Trial(seed, TROUBLED).run()


def run_and_then_lose_each_worker(seed):
    """Random crashes miss an overlooked newcomer in one trial of 13. These last ones cannot."""
    trial, ids = Trial(seed, TROUBLED), np.zeros(0, np.int64)
    trial.run()
    for lost in range(TROUBLED.workers):
        for _ in range(2):  # windows, after which no row is still due to be sent again
            trial.replica.log.batches.append(check(Updates(ids, ids, ids), MODEL.schema))
            trial._references.append(trial._references[-1])
            trial.replica.run_until_quiet()
        trial.replica.replace(lost, trial.replica.workers[lost].image())
        trial.run(crash_steps=set())


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(5))
def test_overlooking_the_newcomer_is_caught_by_every_trial_that_passes_otherwise(monkeypatch, seed):
    run_and_then_lose_each_worker(seed)
    overlook_the_newcomer(monkeypatch)
    with pytest.raises(Violation):
        run_and_then_lose_each_worker(seed)


def test_introducing_nothing_that_was_replayed_is_caught(monkeypatch):
    introduce_nothing_that_was_replayed(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(30):
            Trial(seed, TROUBLED).run()
