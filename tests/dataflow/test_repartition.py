"""Replicas of a new size, cut from snapshots at any positions, against the oracle."""

import random
import tracemalloc
from contextlib import nullcontext
from dataclasses import replace

import numpy as np
import pytest

from graphtide.dataflow import repartition
from graphtide.dataflow.exchange.routing import route
from graphtide.dataflow.repartition import Repartition, SourcePositions
from graphtide.graph.changes import Changes
from graphtide.graph.partition import Partition
from graphtide.graph.snapshot.writing import take_image
from graphtide.protocol.partition import UNKEYED, Partitioner, overlapping
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates, check
from graphtide_lab.runners.simulator.trial import Setup, Trial, Violation

SEEDS = range(40)


class Resized(Trial):
    """The same stream as an earlier trial's, on workers that start from that one's snapshots."""

    def __init__(self, seed: int, setup: Setup, old: Trial) -> None:
        super().__init__(seed, setup)
        self._split_list = old._split_list
        empty = take_image(Partition(self.replica._model.schema), 0)
        for index, starts in enumerate(self._images):
            partitions = overlapping(index, setup.workers, len(old._images))
            images = {each: self._chance.choice(old._images[each]) or empty for each in partitions}
            if setup.unsplits:  # as a node does
                images = {each: image.under(old._split_list) for each, image in images.items()}
            starts[:] = [Repartition.of(images, len(old._images), setup.partitioner)]
            self.replica.replace(index, starts[0])
            while len(self.replica.log.batches) < starts[0].patchwork.whole_at:
                self._append()


def resize(
    seed: int, partitioner: Partitioner = UNKEYED, unsplits: bool = False, program=None
) -> None:
    chance = random.Random(seed)
    before, after = chance.sample((1, 2, 3, 4, 5, 7), 2)
    setup = replace(Setup.draw(seed), workers=before, batches=20, windows_per_batch=3)
    setup = replace(setup, partitioner=partitioner, program=program)
    if unsplits:
        setup = replace(setup, unsplits=True, tuning=setup.tuning._replace(giant_length=16))
    old = Trial(seed, replace(setup, crashes=0))
    old.run()
    Resized(seed, replace(setup, workers=after), old).run()


@pytest.mark.slow
def test_any_size_can_be_cut_from_any_other():
    for seed in SEEDS:
        resize(seed)


@pytest.mark.slow
def test_the_same_holds_with_a_partitioning_key():
    for seed in SEEDS[:8]:
        resize(seed, Partitioner.seeded(seed))


@pytest.mark.slow
def test_the_same_holds_while_vertices_leave_the_split_list():
    for seed in SEEDS[:6]:
        resize(seed, unsplits=True)


@pytest.mark.slow
def test_the_trials_need_removals_to_search_lists_that_are_not_symmetric(monkeypatch):
    apply = Partition.apply
    monkeypatch.setattr(Partition, "apply", lambda *given, **_: apply(*given))
    with pytest.raises(Violation):
        test_any_size_can_be_cut_from_any_other()


@pytest.mark.slow
@pytest.mark.parametrize(
    "flaw",
    [
        (SourcePositions, "_due", lambda *given: given[-1]),
        (repartition, "sparing", lambda *_: nullcontext()),
    ],
    ids=lambda flaw: flaw[1],
)
def test_the_trials_need_both_kinds_of_mending(monkeypatch, flaw):
    monkeypatch.setattr(*flaw)
    with pytest.raises(Violation):
        test_any_size_can_be_cut_from_any_other()


def test_putting_an_edge_back_takes_no_memory_for_each_of_its_copies():
    earlier_removal = route(check(Updates(Op.REMOVE_VERTEX, [1]), Schema(4)), 1, positions=1)[0]
    for count in (1, 1_000_000):  # the first compiles
        graph, copies = Partition(4), np.ones(count, np.int64)
        graph.apply(*route(check(Updates(Op.ADD_EDGE, copies, 2 * copies), Schema(4)), 1)[0])
        tracemalloc.start()
        SourcePositions(np.array([2]), UNKEYED).apply(graph, earlier_removal, Changes())
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    assert graph.arc_count == 2 * len(copies)
    assert peak_bytes < 10 * len(copies)
