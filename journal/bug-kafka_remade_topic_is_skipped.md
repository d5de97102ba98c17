# The first records of a topic that was made again were skipped

**How it showed.** A topic was deleted and made again under a connector with `auto.offset.reset = "earliest"`. 30 of its 130 records were
applied, with a lag of 0.

**Found by.** The review of `4293658`.

**Cause.** Topics' ids were read once, at the start, and a record below the bookmark was taken for one that had been applied. The tests'
broker gives every topic the id 0, so the check had never worked in a test.

**Fix.** The id is checked before each bookmark moves, and twice a second. Offsets that go back stop the connector. Where a broker gives no
ids, the bookmark holds the offset and time of the partition's oldest record, which can only move on. A new topic that retention has trimmed looks as if it
had, and was still skipped. So the bookmark also holds when its records were read, and one of those cannot be younger than that.

**Test.** `test_a_topic_whose_id_changes_is_not_followed_further`, through a proxy that gives ids, and
`test_a_topic_without_an_id_that_is_made_again_is_not_followed_further`, with fewer and with more records than before, and the next.

**Cost.** One request to a broker for each batch. Records that have been read are not applied while no broker answers. A bookmark may have
256 bytes instead of 128, so a cut decides 7,000 requests instead of 8,000.

**Still open.** Without ids, a new topic whose oldest record has the old one's offset and time, or a later offset and an old time, passes for it. Its records up to the
bookmark are skipped. Comparing a record's bytes would catch only some: a copy may begin alike, and retention may have taken
every record that was read. `test_a_topic_without_an_id_is_known_to_be_another_even_if_it_has_the_same_times` is expected to fail.
