"""A window brings no worker more than it has memory for, whoever reads the log."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.exchange.intake import most_intake_bytes
from graphtide.dataflow.exchange.routing import Routed, Router, route
from graphtide.dataflow.ports import Offer
from graphtide.dataflow.worker import Tuning
from graphtide.graph import partition
from graphtide.graph.partition import Partition
from graphtide.graph.records import DETAIL, OP_SHIFT, POSITION_SHIFT
from graphtide.graph.widths import Widths
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import MAX_UPDATES, Op, Updates, check
from graphtide_lab.runners.simulator import replica as simulated
from graphtide_lab.runners.simulator.replica import Replica
from graphtide_lab.runners.simulator.trial import Setup, Trial
from tests.programs import FAMILIES

MODEL = load_model(stand_in())
INTAKE_BYTES = 100_000
IDS = np.arange(1, 101)


@pytest.fixture
def all_offered(monkeypatch):
    """Every feed has the whole log at once."""

    def offer(feed):
        feed._held = len(feed._log.batches)
        return Offer(feed._held, behind=False)

    monkeypatch.setattr(simulated._Feed, "offer", offer)


def run_backlog(model, workers, updates, monkeypatch):
    """Returns the most that any worker held, and how many windows it took."""
    hold, held = Router.hold, []

    def hold_and_measure(router, *tables):
        hold(router, *tables)
        held.append(sum(array.nbytes for array in router._held))

    monkeypatch.setattr(Router, "hold", hold_and_measure)
    replica = Replica(model, workers, 0, Tuning(budget=Budget(INTAKE_BYTES)))
    replica.run_until_quiet()
    replica.log.batches += [check(updates, model.schema)] * 300
    replica.run_until_quiet()
    return max(held), replica.workers[0].counters.windows


@pytest.mark.slow
@pytest.mark.parametrize("workers", [1, 8, 20])
@pytest.mark.parametrize(
    "updates",
    [
        Updates(Op.REMOVE_EDGE, IDS, 0 * IDS),
        Updates(Op.SET_FEATURES, 0 * IDS, features=np.ones((len(IDS), 16))),
        Updates(Op.REMOVE_VERTEX, IDS),
    ],
    ids=["edges at one vertex", "features of one vertex", "vertices"],
)
def test_a_worker_holds_at_most_its_intake_and_a_batch(all_offered, monkeypatch, workers, updates):
    most_bytes, _ = run_backlog(MODEL, workers, updates, monkeypatch)
    assert 0 < most_bytes <= INTAKE_BYTES + len(IDS) * (24 + 64)


def test_the_intake_counts_the_attributes_that_a_removal_is_padded_with(all_offered, monkeypatch):
    model = load_model(save_program(FAMILIES["gine"]()))
    most_bytes, _ = run_backlog(model, 4, Updates(Op.REMOVE_VERTEX, IDS), monkeypatch)
    assert 0 < most_bytes <= INTAKE_BYTES + len(IDS) * (32 + 4 * model.schema.attribute_width)


def test_updates_that_are_spread_out_fill_every_workers_intake(all_offered, monkeypatch):
    _, windows = run_backlog(MODEL, 4, Updates(Op.REMOVE_EDGE, IDS, IDS + 100), monkeypatch)
    assert windows <= 3 + 300 * len(IDS) * 48 // (2 * INTAKE_BYTES)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(12))
def test_trials_are_exact_with_small_intakes_and_slices(monkeypatch, seed):
    monkeypatch.setattr(partition, "RECORDS_IN_A_SLICE", 37)
    setup, budget = Setup.draw(seed), Budget(3000 * (seed % 3), 0, 200)
    Trial(seed, replace(setup, tuning=setup.tuning._replace(budget=budget))).run()


@pytest.mark.parametrize(("width", "count"), [(0, MAX_UPDATES - 1), (8, MAX_UPDATES - 1)])
def test_the_largest_batch_is_as_large_as_it_is_taken_to_be(width, count):
    schema, ids = Schema(1, attribute_width=width), np.zeros(count, np.int64)
    batch = check(Updates(Op.REMOVE_VERTEX, ids), schema)
    records, _ = route(batch, 1, widths=Widths.of(schema))[0]
    assert 2 * records.nbytes + 72 * count == most_intake_bytes(batch, Widths.of(schema))


@pytest.mark.parametrize("last_op", [Op.REMOVE_EDGE, Op.REMOVE_VERTEX])
def test_applying_records_takes_less_memory_than_they_do(monkeypatch, last_op):
    monkeypatch.setattr(partition, "RECORDS_IN_A_SLICE", 4096)
    ids, ops = np.arange(200_000), np.append(np.full(199_999, Op.REMOVE_EDGE), last_op)
    routed = route(check(Updates(ops, ids, ids + 1), Schema(16)), 1)[0]
    Partition(16).apply(*routed)  # compiles
    graph = Partition(16)
    tracemalloc.start()
    graph.apply(*routed)
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak_bytes < routed.records.nbytes


@pytest.mark.parametrize("workers", [1, 2])
def test_a_large_batch_is_copied_once_on_its_way_and_what_follows_does_not_keep_it(workers):
    schema = Schema(1, attribute_width=64)
    widths, router = Widths.of(schema), Router(Partition(schema, workers), [0] * workers)
    records = np.zeros((20_000, Routed.empty(widths).records.shape[1]), np.int64)
    records[:, DETAIL] = 1 << POSITION_SHIFT | Op.REMOVE_EDGE << OP_SHIFT
    removals = np.array(
        [[7, 0, at << POSITION_SHIFT | Op.REMOVE_VERTEX << OP_SHIFT] for at in (1, 2)]
    )
    router.hold(records[:0], widths.zeros(), removals[:0])  # compiles
    tracemalloc.start()
    router.hold(records, widths.zeros(), removals)
    assert len(router.release(0, 1).records) == len(records) + 1
    left_bytes, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 1.5 * records.nbytes
    assert left_bytes < records.nbytes / 10
