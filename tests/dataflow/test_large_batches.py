"""A batch with more records than a worker has memory for is applied a slice at a time."""

import tracemalloc
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from graphtide.dataflow.budget import Budget
from graphtide.dataflow.exchange import large_batches, routing
from graphtide.dataflow.exchange.checksums import ChecksumMismatch
from graphtide.dataflow.exchange.large_batches import SlicingRouter
from graphtide.dataflow.in_process import OneAtATime, run_together
from graphtide.dataflow.ports import EmptyFeed
from graphtide.dataflow.worker import Tuning, Worker
from graphtide.model.files import load_model, save_program, stand_in
from graphtide.node.worker.capacity import WindowSize
from graphtide.protocol.updates import MAX_UPDATES, Op, Updates, check, pack
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation
from tests.dataflow.test_checksums import PLAIN, plant
from tests.dataflow.test_families import TYPED
from tests.dataflow.test_repartition import resize
from tests.dataflow.test_simulated import unsplitting
from tests.programs import FAMILIES

SMALL = WindowSize.within(280 << 20, cores=1)


@pytest.fixture
def sliced(monkeypatch):
    """About half of a trial's batches are large. It counts those that are applied."""
    counts = Counter()

    def counting(slice_up, *given):
        counts["batches"] += 1
        return slice_up(*given)

    monkeypatch.setattr(large_batches, "SLICE_BYTES", 1500)
    plant(monkeypatch, Budget, "intake", lambda intake, *it: intake(*it)._replace(size_bytes=2500))
    plant(monkeypatch, SlicingRouter, "_records_in_slices", counting)
    return counts


@pytest.mark.slow
@pytest.mark.parametrize("program", [None, TYPED], ids=["plain", "typed"])
def test_trials_are_exact_amid_crashes_splits_and_resizes(sliced, program):
    for seed in (0, 1, 300, 301):
        Trial(seed, replace(Setup.draw(seed), program=program)).run()
    Trial(300, replace(unsplitting(300), program=program)).run()
    for seed in range(2):
        resize(seed, unsplits=seed == 1, program=program)
    assert sliced["batches"] > 50


def flip_the_last_bit_of_a_source(_, batch):
    return pack(batch._replace(src=np.append(batch.src[:-1], batch.src[-1] ^ 1)))


def deal_only_5_of_a_block(deal, work, addressed, _, *tables):
    deal(work, addressed, 5, *tables)


@pytest.mark.parametrize(
    ("owner", "name", "bug"),
    [
        (large_batches, "pack", flip_the_last_bit_of_a_source),
        (large_batches, "pack", lambda *_: b""),
        (routing, "_deal_blocks", deal_only_5_of_a_block),
    ],
    ids=["changed", "lost", "sliced wrongly"],
)
def test_the_checksum_covers_it(monkeypatch, owner, name, bug):
    monkeypatch.setattr(large_batches, "SLICE_BYTES", 500)
    plant(monkeypatch, owner, name, bug)
    with pytest.raises(Violation) as raised:
        Trial(0, replace(PLAIN, tuning=Tuning(budget=Budget(0)))).run()
    assert isinstance(raised.value.__cause__, ChecksumMismatch)


@pytest.mark.slow
@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize(
    ("family", "op"),
    [(None, Op.REMOVE_EDGE), (None, Op.REMOVE_VERTEX), ("gine", Op.REMOVE_VERTEX)],
)
def test_the_largest_batch_fits_in_the_reserve_of_a_small_worker(workers, family, op):
    model = load_model(save_program(FAMILIES[family]()) if family else stand_in())
    tuning = Tuning(budget=Budget(SMALL.intake_bytes))

    def peak_bytes(count):
        ids = np.arange(count)
        edges = Updates(op, ids, 0 * ids) if op == Op.REMOVE_EDGE else Updates(op, ids)
        feeds = [OneAtATime([check(edges, model.schema)]), EmptyFeed()][:workers]
        replica = [Worker(model, index, workers, None, tuning) for index in range(workers)]
        run_together([each.join(feed) for each, feed in zip(replica, feeds, strict=True)])
        tracemalloc.start()
        try:
            run_together([each.window(feed) for each, feed in zip(replica, feeds, strict=True)])
            assert replica[-1].position == 1
            return tracemalloc.get_traced_memory()[1]
        finally:
            tracemalloc.stop()

    peak_bytes(10)  # compiles
    assert peak_bytes(MAX_UPDATES - 1) < SMALL.routing_bytes
