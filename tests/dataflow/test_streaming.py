"""Rounds as pipelines: what overlaps, what is bounded, and that neither changes a bit."""

from dataclasses import replace

import numpy as np
import pytest

from graphtide import Op, Updates
from graphtide.dataflow.exchange import multicast, rounds
from graphtide.dataflow.exchange.rounds import Round
from graphtide.dataflow.worker import Tuning
from graphtide.model.files import load_model, stand_in
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.updates import check
from graphtide_lab.runners.simulator.replica import Deadlock, Replica
from graphtide_lab.runners.simulator.trial import Setup, Trial
from tests.dataflow.test_simulated import shrink_pieces

MODEL, IDS, SLICE_BYTES = load_model(stand_in()), np.arange(400), 1000
GRID = Tuning(hub_order=3, dense_fraction=1e9, most_direct=1, memo_bytes=0)


@pytest.fixture(autouse=True)
def buffers_of_one_chunk(monkeypatch):
    shrink_pieces(monkeypatch, SLICE_BYTES)
    monkeypatch.setattr(rounds, "HELD_BYTES", 1)


def before_a_busy_window(workers, seed=0, cores=1):
    """Three vertices are split. The log ends with new features for a quarter of the vertices."""
    random, replica = (
        np.random.default_rng(0),
        Replica(MODEL, workers, seed, GRID, UNKEYED, cores, 1),
    )
    replica.workers[0].vertex_cuts.learn(IDS[:3])
    for op, count in (Op.SET_FEATURES, 400), (Op.ADD_EDGE, 1200), (Op.SET_FEATURES, 100):
        replica.run_until_quiet()
        src, dst = (random.random((2, count)) ** [[1], [3]] * len(IDS)).astype(int)
        updates = Updates(np.full(count, op), src, dst, features=random.random((count, 16)))
        replica.log.batches.append(check(updates, MODEL.schema))
    return replica


def final_rows(replica):
    replica.run_until_quiet()
    rows, owners = np.empty((len(IDS), 16), np.float32), UNKEYED.owners(IDS, len(replica.workers))
    for worker in replica.workers:
        rows[owners == worker.index] = worker.read(IDS[owners == worker.index])[1]
    return rows.tobytes()


@pytest.fixture
def expected():
    return final_rows(before_a_busy_window(1))


def run_into_the_last_layer(replica, index, rows):
    """Until this worker has been sent so many of that layer's rows. Its round is then not over."""
    worker, phases = replica.workers[index], []
    worker.on_phase = phases.append
    while "layer 2" not in phases:
        replica.step()
    rows += worker.counters.rows_received
    while worker.counters.rows_received < rows:
        replica.step()
        assert "publish" not in phases


def held_bytes(exchange):
    """What is queued for the links, and the most that the chunks which wait for a job can take."""
    queued = sum(len(chunk.data) for box in exchange._outboxes.values() for chunk, _ in box)
    waiting = sum(len(stage.waiting) + len(stage.running) for stage in exchange._stages[1:])
    return queued + waiting * SLICE_BYTES


def test_rows_are_sent_handed_on_and_pushed_before_the_last_is_computed():
    replica = before_a_busy_window(4)
    run_into_the_last_layer(replica, 0, rows=0)
    exchange, counters = replica.runners[0].round, replica.workers[0].counters
    sending, carrying, taking = exchange._stages
    received, deltas, seen = counters.rows_received, counters.deltas, set()
    while not exchange.is_over:
        if sending.waiting and carrying.sources and counters.rows_received > received:
            seen.add("a row has made both hops")
        if taking.sources and counters.deltas > deltas:
            seen.add("a delta has been applied")
        replica.step()
    assert seen == {"a row has made both hops", "a delta has been applied"}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("workers", "cores", "rows"), [(4, 1, 10), (7, 1, 10), (4, 2, 10), (4, 2, 0)]
)
def test_a_stalled_peer_holds_all_back_within_their_buffers(expected, workers, cores, rows):
    for stalled in range(0, workers, 3):
        replica = before_a_busy_window(workers, stalled, cores)
        run_into_the_last_layer(replica, stalled, rows)
        replica.stopped[stalled] = False
        others = [runner for index, runner in enumerate(replica.runners) if index != stalled]
        while not all(runner.is_stuck for runner in others):
            replica.step()
            assert held_bytes(replica.runners[replica.stepping].round) < 8 * cores * SLICE_BYTES
        # No seed orders real threads, and by a late stall all that is left may fit in the buffers.
        if cores == 1 or rows == 0:
            assert any(runner.round._stages[0].waiting for runner in others)  # back at the source
        replica.stopped.clear()
        assert final_rows(replica) == expected


@pytest.mark.slow
@pytest.mark.parametrize("is_lost", [False, True], ids=["pause", "crash"])
@pytest.mark.parametrize("rows", [1, 20, 40, 60, 80])
def test_a_worker_that_fails_in_mid_stream_changes_no_bit(expected, rows, is_lost):
    replica = before_a_busy_window(4, rows)
    run_into_the_last_layer(replica, 1, rows)
    replica.stopped[1] = rows % 40 == 0  # then it still sends
    for _ in range(rows * 3):
        replica.step()
    if is_lost:
        replica.replace(1, None)
    replica.new_epoch()
    assert final_rows(replica) == expected


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(6))
def test_trials_with_crashes_behind_buffers_of_one_chunk(seed):
    setup = Setup(3 + seed, 16, 2 + seed % 2, 200, 8, GRID._replace(giant_length=16), crashes=4)
    Trial(seed, replace(setup, cores=1 + (seed < 2), link_chunks=1, windows_per_batch=6)).run()


def test_the_simulator_finds_a_deadlock(monkeypatch):
    """If links within the group waited for the carrier's stage too, they would wait in a circle."""
    monkeypatch.setattr(multicast, "SLICE_BYTES", 300)  # so that a carrier has many jobs
    final_rows(before_a_busy_window(4))
    monkeypatch.setattr(Round, "has_room", lambda exchange, _: not exchange._stages[1].waiting)
    with pytest.raises(Deadlock):
        final_rows(before_a_busy_window(4))
