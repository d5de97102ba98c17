# Records were skipped after a broker had lost its last ones

**How it showed.** A broker was put back to a copy of its disk that lacked three applied records, and then took five new ones. The connector went on from its bookmark,
and skipped three of those with a lag of 0. An unclean election, or a power loss before a flush, leaves the same topic.

**Found by.** A tester of the connectors.

**Cause.** A topic that has an id was checked only by that, and by its end.

**Fix.** Every partition's bookmark has the digest of the last record that was read, [as those without ids do](kafka_remade_topic_is_skipped.md). Nothing else may have that offset.

**Test.** `test_a_topic_that_keeps_its_id_but_has_lost_applied_records_is_not_followed_further` in `tests/connectors/test_kafka.py`.
There, `test_a_fetch_that_fails_once_is_no_sign_that_a_record_was_replaced` guards against a false alarm.

**Cost.** A fetch for each batch, and one more connection to each broker. With a record for each of 32 partitions, the last was applied after 0.88 s instead of 0.83 s (medians of 11, with the
tests' broker on a busy machine). A bookmark of an earlier release has no digest until its next record.
