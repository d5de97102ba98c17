# Equal rows from Debezium were dropped, or a snapshot was doubled

**How it showed.** In three ways, all silent.

1. A snapshot of a table without a key began again on an idle database, so at the same place in its log. Its edges were doubled.
2. So were those of any second snapshot from a database whose places have no order.
3. Equal rows of one `COPY` had the same key, as `message.key.columns` allows. The later ones were dropped as repeats.

**Found by.** A tester of the connectors suspected the first and the last, and a developer ran them.

**Cause.** Those snapshots' rows were never judged. A change with a key was a repeat if an equal one was remembered.

**Fix.** Without a key, a row that says that it is its table's first, and is not, begins a second snapshot. One that only equals the first is a bad record, unless it
was published within a second of the row before. Snapshots without an order are judged as others are.

What looks like a repeat is a bad record if it was published within a second after a new change at the same place: a restart takes longer, and a producer that
sends a record again keeps its time. Repeats that begin with a `COPY`'s first row must have all its rows, or that is reported.

**Test.** In `tests/connectors/test_debezium.py`, from `test_a_snapshot_without_keys_that_begins_again_is_not_doubled` to
`test_an_equal_row_with_the_first_ones_key_comes_too_soon_to_be_a_repeat`.

**Cost.** More bad records: a producer's repeat of part of a `COPY` that was all published in one millisecond, and, from a database without an order, a snapshot's row
that follows a change of its table. Records without keys go to any partition, so other partitions may apply some of a second snapshot before one sees its first row.

**What that left open.** Two rows in a row that are equal in key and value, and were published in the same millisecond, are byte for byte what a producer sends twice when
an answer is lost. No fix can tell them apart, and stopping at both would stop at a broker's failover. From Debezium 2.6 on, envelopes have nanoseconds.
An equal row also passes for a repeat if it is a second late, or is the first record that a process reads.
`test_two_rows_of_a_copy_may_be_equal_in_their_keys_and_times` is expected to fail.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
No change is passed over now. Edges must name a unique key, and a record without that key is bad. `tests/connectors/test_debezium.py` tests it.
