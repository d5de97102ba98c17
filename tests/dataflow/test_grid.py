"""Who talks to whom."""

import math

import pytest

from graphtide.dataflow.exchange.grid import LARGEST_GROUP, Grid


@pytest.mark.parametrize("workers", [17, 32, 33, 37, 64, 65, 250, 993, 1000, 1100])
def test_every_worker_reaches_every_other_through_few_peers(workers):
    grids = [Grid(index, workers) for index in range(workers)]
    for grid in grids:
        assert len(grid.members) <= LARGEST_GROUP
        assert len(grid.peers) <= 2 * math.sqrt(workers) + 4
        assert all(grid.index in grids[peer].carrier_peers for peer in grid.carrier_peers)
        reached = [member for carrier in grid.carriers for member in grids[carrier].members]
        assert reached == list(range(workers))
