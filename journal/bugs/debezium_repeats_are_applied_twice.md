# A change that Debezium published twice added two edges

**How it showed.** Debezium goes back to its last saved position after a crash. Each insert that it repeated added another copy of its edge.

**Found by.** The review of `4293658`.

**Cause.** Records were told apart only by their offsets.

**Fix.** Each partition's bookmark holds the last change's place in its database's log, and the latest time. A change that is ahead by either is new.
PostgreSQL's `sequence` needs no more, but for counting the rows of one `COPY`.

For other databases, Debezium's source code showed that a place is too little. All of a compressed MySQL transaction has one `pos`, and a replica has other
places for the same changes. SQL Server's `change_lsn` can fall within a transaction. Db2's times are those of reading. So a change is a repeat if that
very change is among the partition's last 10,000 to 20,000 records. Their digests are in memory, and a successor reads them from the topic when it needs them.
Only an older change is judged by its place, and that is checked: repeats must run on to the last change that was new. A second snapshot is a bad record.

**Test.** `tests/connectors/test_debezium.py`, and the last two tests of `tests/connectors/test_kafka.py`, which kill the connector. The
envelopes are written by hand: Debezium itself has not been run.

**Cost.** An envelope of edges is parsed twice. Judging one took 7 to 9 µs, and 2.8 µs when only PostgreSQL's were known (one run each, on a busy machine).
A partition keeps up to 20,000 records' digests, and more of a long transaction. If a change is older than those, and from another database than the last
or of a transaction that a predecessor began, the process reads up to a million records again, once.

[More was mended later.](debezium_changes_are_mistaken_for_repeats.md)

**Where places have no order.** Vitess and others give none, and their times may fall in ordinary use, when a shard lags. So a change that was older than all that
are remembered was applied, even if it was a repeat. Now the topic is searched for it, back to what was published a minute before the change was made. If it is older
than the records that retention or compaction has left, or than the last 10 million, it is a bad record. The search reads each record again, and keeps 8 bytes of it.
The tests are `test_a_database_whose_places_have_no_order_may_go_back_further_than_is_remembered`, the four after it, and
`test_repeats_without_an_order_are_searched_for_in_the_topic`. A developer who attacked that fix found that the search ended too soon if a shard lagged and Debezium's clock was
more than a minute behind the database's. It now allows for as much as the records that it has searched show the clocks to be apart.

**What that left open.** If the first copy of such a change has been deleted, nothing can tell it from a late one: the topic has the same records either way, and a bookmark
has 256 bytes. It is applied if it is no older than the oldest change that is left, or if it was in the topic when the connector first began, since stopping there would
stop ordinary use. If it was a repeat, the connector stops when the repeats reach one that it finds.
`test_a_repeat_without_an_order_may_be_as_old_as_the_oldest_change_that_is_left` is expected to fail.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
A repeat takes its key through older rows and back to the last, so nothing has to be recognised. `tests/connectors/test_debezium_histories.py` tests it.
