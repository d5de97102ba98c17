# A large partition can stall a restarted Kafka connector (open)

**How it showed.** A connector applied a snapshot of 400,000 keyed records without `source`, which is taken to be incremental, and was restarted. At the next delete it logged
`joining the group again` over and over, and applied nothing. Each pass took about 13 s on a busy machine, and `max.poll.interval.ms` was 6 s. With the default of 300 s it went on.
At that speed the default allows about 9 million records in a partition, which has not been tried.

**Found by.** A tester of the fix for [changes that overtake a backfill](bug-debezium_change_overtakes_a_backfill.md), which brought it in.

**Cause.** After an incremental snapshot, an update or a delete must know whether the graph has its old row. A bookmark has no room for that, so `HeldRows` reads the partition again,
and the group's consumer is not polled meanwhile. If that takes too long, the member loses its partitions. It drops what it has read along with the batch that it had not yet sent, and begins again.

**Fix.** None: **this is open,** and none has been tried. One could send the batch straight after the reading, or keep polling during it. Undoing the earlier fix would lose edges, whereas here the records wait in the topic.
Raise `max.poll.interval.ms`, or give `backfill = "some"` once the snapshot has ended.

**Test.** `test_a_restarted_connector_goes_on_however_long_its_partition_takes_to_read_again`, in `tests/connectors/test_kafka.py`, is expected to fail.
A proxy holds back one old record, in place of millions.
