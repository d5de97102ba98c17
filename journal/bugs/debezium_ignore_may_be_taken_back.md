# A column could be taken out of Debezium's `ignore`

**Found by.** A reader of the connectors' fixes.

**How it showed.** The connector went on, and the rows that this column marks as deleted stayed in the graph, with no dead letter.

**Cause.** `ignore` is not in the mapping's digest, since a stop tells the user to add to it.

**Fix.** The bookmark has a digest of its own for those columns. Some subset of today's must have it.

**Test.** `test_more_columns_may_be_ignored_later_but_none_fewer` in `tests/connectors/test_debezium.py`.

**Cost.** A bookmark has room for only 16 bits, so about one such change in 65,000 passes for each subset. A bookmark of an earlier release adopts the columns that it first meets.

**Options.** Refusing additions too would leave no way on from the stop that asks for one. The rows that they concern were all reported.
