"""A worker gives up its readers' view, and not its life, to a window that is too large."""

from dataclasses import replace

import numpy as np
import pytest

from graphtide.dataflow import reserve
from graphtide.dataflow.budget import Budget
from graphtide.dataflow.serving.reader import Reader
from graphtide.graph.adjacency import lists
from graphtide.node.worker.capacity import Capacity
from graphtide.protocol.reads import UNPUBLISHED
from graphtide.protocol.updates import Op, Updates, check
from graphtide.system.memory import Memory
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import Setup, Trial
from tests.dataflow.test_reserve import MODEL, Lone, batch, ring
from tests.dataflow.test_simulated import shrink_pieces
from tests.programs import FAMILIES

IDS = np.arange(20_000)
ONES = np.ones((1, 16), np.float32)
FLOODS = {
    "a giant's features": lambda lone: lone.write(Op.SET_FEATURES, [0], rows=ONES),
    "its removal": lambda lone: lone.write(Op.REMOVE_VERTEX, [0]),
}


def with_a_giant() -> Lone:
    lone, rows = Lone(), np.random.default_rng(0).standard_normal((len(IDS), 16), np.float32)
    lone.write(Op.SET_FEATURES, IDS, rows=rows)
    lone.write(Op.ADD_EDGE, *ring(len(IDS), np.arange(1, 16)))
    lone.write(Op.ADD_EDGE, IDS[1:], IDS[1:] * 0)
    lone.restart()
    return lone


@pytest.mark.slow
@pytest.mark.parametrize("flood", FLOODS)
def test_a_window_beyond_the_budget_keeps_no_old_values_and_gives_the_same_rows(flood, monkeypatch):
    monkeypatch.setattr(lists, "ARCS_IN_A_SLICE", 512)
    tight, ample, positions = with_a_giant(), with_a_giant(), []
    tight.worker.budget = Budget(old_bytes=500_000)
    tight.worker.reader.on_publish = lambda published: positions.append(published.position)
    hidden, before, dump = tight.worker.layers[1].rows, tight.pool_bytes, tight.worker.begin_dump()
    unused_bytes = hidden.undo_bytes(len(IDS))
    for step in (FLOODS[flood], lambda lone: lone.write(Op.REMOVE_EDGE, [5], [6])):
        step(tight)
        step(ample)
        assert np.array_equal(tight.worker.read(IDS)[1], ample.worker.read(IDS)[1])
    assert positions == [UNPUBLISHED, 4, 5]
    assert hidden.undo_bytes(len(IDS)) > 0.99 * unused_bytes  # the last step used a little
    assert tight.pool_bytes - before < 1_000_000
    assert (dump.has_ended, dump.is_whole) == (True, False)


def test_only_a_worker_with_a_share_of_the_reserve_has_such_a_budget(monkeypatch):
    worker, capacity, budgets = with_a_giant().worker, Capacity("w", MODEL, 1, 1), []
    for always_bytes in (1 << 30, 0):
        monkeypatch.setattr(reserve, "_ALWAYS_RESERVED_BYTES", always_bytes)
        capacity.note(1, Memory(3 << 30, 4 << 30, ""), reserve.reserve_for(worker), 0, {})
        budgets.append(capacity.budget(0).old_bytes)
    assert budgets[0] == Budget().old_bytes
    assert 1 << 29 < budgets[1] < 1 << 30


def short_of_room(monkeypatch, seed, cores, old_bytes, family=None):
    """Run a trial. Returns its replica, and a list that gains an item at each withdrawal."""
    shrink_pieces(monkeypatch)
    withdrawals, withdraw = [], Reader.withdraw
    monkeypatch.setattr(Reader, "withdraw", lambda it: withdrawals.append(withdraw(it)))
    setup = replace(Setup.draw(seed), workers=3, depth=3, vertices=40, batches=20, crashes=3)
    tuning = setup.tuning._replace(
        hub_order=2, dense_fraction=1e9, giant_length=16, budget=Budget(old_bytes=old_bytes)
    )
    program = FAMILIES[family]() if family else None
    (trial := Trial(seed, replace(setup, tuning=tuning, cores=cores, program=program))).run()
    return trial.replica, withdrawals


@pytest.mark.slow
@pytest.mark.parametrize("given", [(0, 1, 0), (1, 1, 2000), (3, 1, 0, "gat")])
def test_workers_with_no_room_for_their_mirrors_old_rows_stay_exact_amid_crashes(
    given, monkeypatch
):
    assert len(short_of_room(monkeypatch, *given)[1]) > 3


def test_and_so_do_those_whose_helper_threads_find_that_out(monkeypatch):
    """Real threads change the schedule, and a trial may have few windows. So more are forced."""
    replica, withdrawals = short_of_room(monkeypatch, seed=2, cores=3, old_bytes=500)
    lone, schema = Replica(replica._model, 1, 0), replica._model.schema
    lone.log.batches, ids, random = replica.log.batches, IDS[:200], np.random.default_rng(0)
    owners = replica.workers[0].graph.partitioner.owners(ids, 3)
    lone.log.batches.append(check(Updates(Op.ADD_EDGE, *ring(len(ids), [1, 2])), schema))
    for _ in range(4):
        withdrawals.clear()
        features = random.normal(size=(len(ids), schema.width))
        lone.log.batches.append(check(Updates(Op.SET_FEATURES, ids, features=features), schema))
        replica.run_until_quiet(), lone.run_until_quiet()
        assert len(withdrawals) >= 3
        for worker in replica.workers:
            own = ids[owners == worker.index]
            assert worker.read(own)[1].tobytes() == lone.workers[0].read(own)[1].tobytes()


def test_only_a_worker_with_very_many_mirrors_reserves_for_a_share_of_them(monkeypatch):
    replica = Replica(MODEL, 2, 0)
    replica.log.batches.append(batch(Op.ADD_EDGE, *ring(len(IDS), [1, 2, 3])))
    replica.run_until_quiet()
    whole = reserve.reserve_for(replica.workers[0])
    monkeypatch.setattr(reserve, "_ALWAYS_FOR_MIRRORS_BYTES", 0)
    share = reserve.reserve_for(replica.workers[0])
    assert whole.optional_bytes == 0 < share.optional_bytes
    assert share.working_bytes < whole.working_bytes
