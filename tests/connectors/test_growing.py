"""What can be taken back of half a line."""

import pytest

from graphtide.connectors.growing import leaves_a_trace
from graphtide.protocol.schema import KeepRule, Schema
from graphtide.protocol.updates import Op, Updates, check


@pytest.mark.parametrize(("time", "is_reported"), [(None, True), ("2026-01-31", False)])
def test_half_an_edge_is_reported_if_an_older_copy_may_be_removed_for_it(
    time: str | None, is_reported: bool
) -> None:
    half = check(Updates(Op.ADD_EDGE, [1], [2], time=time), Schema(2, keep=(KeepRule(1000, 2),)))
    assert leaves_a_trace(half, half) == is_reported
