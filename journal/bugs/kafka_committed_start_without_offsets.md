# `start = "committed"` read a partition from its beginning if the group had no offset

**How it showed.** A graph was loaded with the first 10 edges of a topic, and its connector was given `start = "committed"`. But the group's offset had not been set, as after a mistyped name or a dry run.
The graph got 20 edges for 10, and there was no error.

**Found by.** A tester of the clients and connectors.

**Cause.** A missing offset meant the partition's beginning, whatever `start` was.

**Fix.** The connector stops, and asks for the offset. It needs none if the partition is empty, was added after the connector began, or sets only features, which may be set again.

**Test.** `test_a_partition_with_records_needs_an_offset_if_the_group_is_to_start_at_its_offsets` in `tests/connectors/test_kafka.py`.

**Cost.** Whoever gave that setting to a new group, and did mean the beginning, must now set that offset or leave the setting out. Partitions that have begun go on as before.

## The fix stopped a connector of `4293658`

That release bookmarked a partition only at its first record. After an upgrade, a connector that still had the setting stopped at any partition whose first records had come meanwhile.
So a group that the sequencer lists as an earlier release's needs no offset either, and reads such a partition from its beginning, as it always did.
`test_a_group_of_an_earlier_release_needs_no_offset_where_it_has_had_no_record` shows it. One of that release that never had any record cannot be told from a new one, and stops.

## Closed by a new design

[Naming a stream by its topic](../kafka-streams-by-topic.md) replaced the fix above, with its settings and most of its tests.
The exception for groups of earlier releases let a topic that was added later be read from its start, which doubled its edges. It is gone, and so is the one for features. `tests/connectors/test_kafka.py` tests the stop.
