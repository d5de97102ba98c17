"""The pool of lists has a fixed limit, which nothing that is admitted or loaded may pass."""

import numpy as np
import pytest

from graphtide.cluster.loading.assembly import assemble
from graphtide.dataflow.exchange.routing import route
from graphtide.graph import limits
from graphtide.graph.lists import ARENA_CELLS, Arcs, Lists
from graphtide.graph.widths import Widths
from graphtide.kernels.threads import Pool
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates, check


def test_a_change_that_moves_no_long_list_takes_at_most_an_arena_for_each_core():
    """The lists are only sized, so their pages are never touched."""
    lists, lengths = Lists(8, Pool(16), 1), np.full(1000, 200)
    lengths[0], giants = 0, 64 * np.arange(1, 6)
    lengths[giants] = 25_000_000
    lists.extend_to(len(lengths))
    lists.reserve(lengths)
    before, ones = lists.cells, np.ones(len(lengths) - 1, np.int64)
    lists.change(Arcs(np.arange(1, len(lengths)), ones << 10, ones))
    assert 0 < lists.cells - before <= 16 * ARENA_CELLS


@pytest.mark.parametrize("workers", [1, 2])
def test_the_loader_refuses_a_partition_that_leaves_no_reserve(monkeypatch, workers):
    cells = 2 * (2048 + 1000)  # for the hub, and for its followers or their mirrors
    batch = check(Updates(Op.ADD_EDGE, np.arange(1, 1001), np.zeros(1000, int)), Schema(4))
    of_hub = route(batch, workers)[UNKEYED.owners(np.zeros(1, np.int64), workers)[0]]

    def load():
        return assemble([lambda: [of_hub]], Widths(4), np.zeros(0, np.int64), UNKEYED)

    monkeypatch.setattr(limits, "MAX_POOL_CELLS", cells / 0.94)
    assert load().lengths.max() == 1000
    monkeypatch.setattr(limits, "MAX_POOL_CELLS", cells / 0.96)
    with pytest.raises(MemoryError, match="use more workers"):
        load()
