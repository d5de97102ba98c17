"""Tables that 0.4.0 replaced, which put no fence in the log."""

import pytest

from graphtide.log.messages import Outcome, Verdict
from graphtide.log.sequencer.tables import ServedTables, TableGuard
from graphtide.protocol.table_names import NO_TABLES


@pytest.mark.parametrize("first", ["first", NO_TABLES])
def test_only_rows_of_the_tables_that_serve_are_taken(first):
    guard = TableGuard()
    guard.served = ServedTables(first, "second", frozenset(), None, next_layout=2)
    assert guard.judge(first, fence=0) == Outcome(Verdict.OTHER_TABLES, tables="second")
    assert guard.judge("second", fence=0) is None
