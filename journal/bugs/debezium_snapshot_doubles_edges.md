# Debezium's snapshots added edges that the graph already had

**How it showed.** Six rows became twelve edges, and the connector ran on. One way was an incremental snapshot: after the rows' inserts, after another such snapshot,
or going back a chunk as it does after a crash. The other was an ordinary second snapshot: after 21,000 records of another table in its topic, or as the first record after `start = "committed"`.

**Found by.** A tester of the connectors, attacking [the fix for Debezium's repeats](debezium_changes_are_mistaken_for_repeats.md).

**Cause.** A snapshot was known to be a second one only by the bookmark's last table and the recent records. An incremental one was new unless an ordinary one had come before it.

**Fix.** The partition is read again when a snapshot needs it. An ordinary snapshot must be the first that was heard of its table. Each row of an incremental one is looked
up by its key and mapped columns, and is passed over if the graph has it. If the graph may have rows that the topic does not show, the snapshot's are bad records. The bookmark
has the offset at which the connector began, to tell that.

**Test.** `test_an_incremental_snapshot_is_looked_up_in_the_topic_while_that_is_whole` in `tests/connectors/test_kafka.py`. In `tests/connectors/test_debezium.py`,
`test_an_incremental_snapshot_adds_only_the_rows_that_the_graph_lacks` and `test_a_second_snapshot_is_refused_however_long_ago_its_table_was_heard_of`. The envelopes are written by hand.

**Cost.** A process reads a partition again at its first row of an incremental snapshot, or of a new table's. That must take less than `max.poll.interval.ms`. After an incremental one it keeps
about 10 bytes for each row and entry, and parses each change once more. After `start = "committed"`, or once the topic has lost records, an incremental snapshot or a new table's first one
needs `apply_again`, even if the graph does lack its rows.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
A snapshot's row replaces its key's edges, and a second ordinary snapshot stops the connector. `tests/connectors/test_debezium_histories.py` tests it.
