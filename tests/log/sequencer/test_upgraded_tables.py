"""Tables that 0.4.0 replaced, which put no fence in the log."""

import pytest

from graphtide.log.sequencer.tables import ServedTables, TableGuard


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/upgraded_cluster_takes_rows_of_its_first_tables.md",
)
def test_rows_of_the_first_tables_are_refused():
    guard = TableGuard()
    guard.served = ServedTables("first", "second", None, None, next_layout=2, oldest_tables=1)
    assert guard.judge("first", fence=0)
