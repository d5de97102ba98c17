# The first records of a topic that was made again were skipped

**How it showed.** A topic was deleted and made again under a connector with `auto.offset.reset = "earliest"`. 30 of its 130 records were
applied, with a lag of 0.

**Found by.** The review of `4293658`.

**Cause.** Topics' ids were read once, at the start, and a record below the bookmark was taken for one that had been applied. The tests'
broker gives every topic the id 0, so the check had never worked in a test.

**Fix.** The id is checked before each bookmark moves, and twice a second. Offsets that go back stop the connector. Where a broker gives no
ids, the bookmark holds the offset and time of the partition's oldest record, which can only move on. A new topic that retention has trimmed looks as if it
had, and was still skipped. So the bookmark also holds when its records were read, and one of those cannot be younger than that.
A new topic with the old times passed for all that. So the bookmark also holds a digest of the last record that was read, with its time and key. That record
is fetched again at each start and before each batch, and nothing else may have its offset.

**Test.** `test_a_topic_whose_id_changes_is_not_followed_further`, through a proxy that gives ids, and
`test_a_topic_without_an_id_that_is_made_again_is_not_followed_further`, with fewer and with more records than before, and the next two.

**Cost.** One request to a broker for each batch. Records that have been read are not applied while no broker answers. A bookmark may have
256 bytes instead of 128, so a cut decides 7,000 requests instead of 8,000. Without ids there is also a fetch for each batch, which took 1 to 35 ms from the tests' broker.

**What that left open.** Without ids, a new topic passes for the old one if it has the old times, and either has that very record at its offset, or has lost that offset
to compaction. Its records up to the bookmark are skipped. No fix can be complete. Such a broker says nothing of a topic but its records, and the records that differ
may have been deleted by retention or compaction, which leaves just what the old topic would have. While they are there, only a digest of every record would tell,
and the whole topic would have to be read before each batch. `test_a_topic_without_an_id_is_known_to_be_another_even_if_it_ends_alike` is expected to fail.

## Closed by a new design

[Naming a stream by its topic](../kafka-streams-by-topic.md) replaced the fix above, with its settings and most of its tests.
A broker that gives no ids is refused. `tests/connectors/test_kafka.py` tests it.
