"""A hub's maxima stay right while their holders leave, and finding them again costs little."""

import numpy as np
import pytest

from graphtide import Op
from graphtide_lab.runners.simulator.replica import Replica
from tests.dataflow.test_state import ALWAYS_DELTAS, MODEL, total, write

HUB = 10**9


class Following:
    """One hub, and its followers' features and edges."""

    def __init__(self, features, hub_order, cores=1):
        self.features, self.copies = features.astype(np.float32), np.zeros(len(features), int)
        self.replica = Replica(
            MODEL, 1, 0, ALWAYS_DELTAS._replace(hub_order=hub_order), cores=cores
        )
        write(self.replica, Op.SET_FEATURES, np.arange(len(features)), 0, self.features)
        self.change(Op.ADD_EDGE, np.arange(len(features)))

    def change(self, op, ids):
        """Returns how many rows were read to repair maxima."""
        before = total(self.replica, "cells_searched")
        write(self.replica, op, ids, HUB * (op != Op.SET_FEATURES), self.features[ids])
        np.add.at(self.copies, ids, {Op.ADD_EDGE: 1, Op.REMOVE_EDGE: -1}.get(op, 0))
        self.copies = self.copies.clip(0)
        (worker,) = self.replica.workers
        slot = worker.graph.hub_slots.slots[worker.graph.index.find(np.array([HUB]))[0]]
        expected = self.features[self.copies > 0].max(axis=0)
        assert worker.layers[0].hubs.totals.maxima[slot].tolist() == expected.tolist()
        return total(self.replica, "cells_searched") - before

    def leaders(self, count, lanes=slice(None)):
        offered = np.where(self.copies[:, np.newaxis] > 0, self.features, -np.inf)
        return np.unique(np.argpartition(-offered[:, lanes], count, axis=0)[:count])


@pytest.mark.slow
@pytest.mark.parametrize("decimals", [0, 6], ids=["ties", "distinct"])
@pytest.mark.parametrize(("followers", "hub_order"), [(3000, 8), (3000, 4), (20_000, 6)])
def test_maxima_follow_their_holders(followers, hub_order, decimals):
    random = np.random.default_rng(followers + decimals)
    following = Following(random.standard_normal((followers, 16)).round(decimals), hub_order, 3)
    for _ in range(80):
        lanes = random.choice(16, random.choice([1, 5]))
        ids = following.leaders(random.choice([1, 2, 5, 30]), lanes)
        op = random.choice([Op.ADD_EDGE, Op.REMOVE_EDGE, Op.REMOVE_EDGE, Op.SET_FEATURES])
        if op == Op.SET_FEATURES:
            ids = np.union1d(ids, random.choice(followers, followers // 20))
            following.features[ids] = random.standard_normal((len(ids), 16)).round(decimals)
        following.change(Op(op), ids.repeat(random.choice([1, 1, 2, 12])))


def test_a_large_hub_outlasts_two_holders_and_then_reads_a_few_regions():
    following = Following(np.random.default_rng(0).standard_normal((100_000, 16)), 6)
    scanned = total(following.replica, "arcs_scanned")
    read = [following.change(Op.REMOVE_EDGE, following.leaders(1, [3])) for _ in range(3)]
    assert read[:2] == [0, 0]
    assert 0 < read[2] < 1000
    assert total(following.replica, "arcs_scanned") == scanned


def test_among_equal_messages_a_repair_stops_at_the_first_region():
    following = Following(np.ones((8000, 16)), 8)
    assert 0 < following.change(Op.REMOVE_EDGE, np.arange(3)) < 2 * 1200
