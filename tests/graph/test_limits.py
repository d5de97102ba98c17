"""Nothing that is loaded may pass a partition's fixed limits."""

import numpy as np
import pytest

from graphtide.cluster.loading.assembly import assemble
from graphtide.dataflow.exchange.routing import route
from graphtide.graph import limits
from graphtide.graph.widths import Widths
from graphtide.protocol.partition import UNKEYED
from graphtide.protocol.schema import Schema
from graphtide.protocol.updates import Op, Updates, check


def test_the_loader_refuses_a_vertex_with_more_cells_than_a_list_may_have(monkeypatch):
    followers = np.arange(1, 1001).repeat(2)
    routed = route(check(Updates(Op.ADD_EDGE, followers, 0 * followers), Schema(4)), 1)

    def load():
        return assemble([routed.copy], Widths(4), np.zeros(0, np.int64), UNKEYED)

    monkeypatch.setattr(limits, "MAX_NEIGHBOURS", 2000)
    assert load().lengths.max() == 1000
    monkeypatch.setattr(limits, "MAX_NEIGHBOURS", 1999)
    with pytest.raises(MemoryError, match="use more workers"):
        load()
