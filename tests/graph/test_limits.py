"""Nothing that is loaded may pass a partition's fixed limits."""

import numpy as np
import pytest

from graphtide.graph.adjacency import building
from graphtide.graph.loading import GraphSource, load
from graphtide.graph.partition import Partition
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates, check


def test_the_loader_refuses_a_vertex_with_more_cells_than_a_list_may_have(monkeypatch):
    followers = np.arange(1, 1001).repeat(2)
    edges = [check(Updates(Op.ADD_EDGE, followers, 0 * followers), Schema(4))]
    monkeypatch.setattr(building, "MAX_NEIGHBOURS", 2000)
    load(graph := Partition(4), GraphSource([], [edges.copy]))
    assert graph.lengths(graph.owned()).max() == 2000
    monkeypatch.setattr(building, "MAX_NEIGHBOURS", 1999)
    with pytest.raises(MemoryError, match="use more workers"):
        load(Partition(4), GraphSource([], [edges.copy]))
