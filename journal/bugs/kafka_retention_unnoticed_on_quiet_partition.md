# Retention went unnoticed in a partition that had been empty

**How it showed.** A connector followed an empty partition and was stopped. Retention took 40 of the next 50 records. It applied the other
10 and said nothing.

**Found by.** The review of `4293658`.

**Cause.** A partition had no bookmark until its first record, and without one it was read from whatever was left.

**Fix.** A partition's first offset is bookmarked when it is assigned. The bookmark also says how many partitions the topic had, so one that
is added later is read from offset 0.

**Test.** `test_retention_is_noticed_in_a_partition_that_has_had_no_record`, for an empty partition and an added one.

**Cost.** An empty partition takes a writer's name too.
