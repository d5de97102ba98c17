# A large partition stalled a restarted Kafka connector

**How it showed.** A connector applied a snapshot of 400,000 keyed records without `source`, which is taken to be incremental, and was restarted. At the next delete it logged
`joining the group again` over and over, and applied nothing. Each pass took about 13 s on a busy machine, and `max.poll.interval.ms` was 6 s. With the default of 300 s it went on.
At that speed the default allows about 9 million records in a partition, which has not been tried.

**Found by.** A tester of the fix for [changes that overtake a backfill](debezium_change_overtakes_a_backfill.md), which brought it in.

**Cause.** After an incremental snapshot, an update or a delete must know whether the graph has its old row. A bookmark has no room for that, so `HeldRows` reads the partition again,
and the group's consumer was not polled meanwhile. If that took too long, the member lost its partitions. It dropped what it had read along with the batch that it had not yet sent, and began again.

**Fix.** Whenever a record makes a member read earlier ones, for whatever reason, it polls its group once a second. A record that such a poll brings waits its turn.
If the partition is revoked, the reading is given up. A partition's turn in a backfill, which may also read it again, is now taken just after the rebalance and not within it.

Sending the batch straight after the reading would not do: the member would still lose its partitions, and so apply one record for each reading.

**Test.** `test_a_restarted_connector_goes_on_however_long_its_partition_takes_to_read_again`, in `tests/connectors/test_kafka.py`. A proxy holds back one old record, in place of millions.
In `test_a_member_that_is_reading_a_partition_again_takes_part_in_a_rebalance`, a second member joins meanwhile.

**Cost.** A rebalance during the reading makes it begin again, unless the group is cooperative and the partition stays. At most 10,000 records wait, so after nearly three hours
of one reading, with a backlog, the polls cease.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
A partition is read again only to rebuild its state, and the group is still polled meanwhile. `tests/connectors/test_kafka.py` tests it.
