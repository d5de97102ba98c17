# Some of Debezium's changes were taken for repeats, and some repeats for changes

**How it showed.** In four ways, all silent.

1. Two rows of a snapshot or a `COPY` had equal values, as their key's column had been left out. The second was dropped.
2. Two of Debezium's connectors for PostgreSQL had one name and one topic. The changes of the one that lagged were dropped.
3. A snapshot of 21,000 rows began again on an idle database, so at the same place in its log. It gave 42,000 edges.
4. After `start = "committed"`, Debezium repeated records from before the start. They were applied again. A bookmark of `4293658` knows as little.

**Found by.** A tester of [the fix for Debezium's repeats](debezium_repeats_are_applied_twice.md).

**Cause.** A change's digest lacked its key. PostgreSQL's were judged by their place even where the recent ones showed that they were new. And a change
that was not remembered was taken for new, though it had been forgotten, or had never been read.

**Fix.** The digest has the key. A change with a key that is behind, and would be remembered, and is not, is applied; if a repeat follows it at once, that
is reported. The bookmark knows a snapshot's first row. Once that has come again, a row that may have been forgotten is from a second snapshot. A partition that
knows no change yet first reads the 10,000 records before its start.

**Test.** In `tests/connectors/test_debezium.py`, from `test_rows_that_differ_only_in_their_keys_are_each_new_once` to `test_changes_from_before_the_start_may_be_repeated_too`.

**Cost.** Up to 10,000 more records are read at a first start, and one more digest is kept of each recent change from PostgreSQL. A row of a snapshot that is
equal to an earlier one, key and all, is a bad record, unless the snapshot has begun again with its first row.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
No change is passed over now. `tests/connectors/test_debezium_histories.py` tests it.
