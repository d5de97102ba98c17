# A restored cluster applied a dead letter after all

**Found by.** The tester of the operator's tools.

**How it showed.** After a backup, a Kafka record was set aside as too far ahead, and was later sent again. The restored cluster applied both, and had the edge twice.

**Cause.** [The verdict](known_k42_dead_letter_is_applied_after_all.md) was only in the bookmark, which a restore puts back. Every record since the backup was judged by the present clock.

**First fix.** 0.8.0 and 0.9.0 read the dead-letter file at each start, and refused the times that it listed again. Without those lines the record was still applied:
a cluster that read it early and one that read it late leave the same backup and source.

**Fix.** [A verdict depends on the record alone](../times-far-ahead.md): a connector applies any time before 2200. The file is no longer read.

**Test.** `test_a_restored_cluster_gives_each_record_the_same_verdict` in `tests/connectors/test_time_limits.py`, and `test_a_topic_applies_any_time_before_2200` in `tests/e2e/test_times.py`.

**Cost.** A record that an earlier release set aside is applied if a backup from before it is restored. The changelog says so.
