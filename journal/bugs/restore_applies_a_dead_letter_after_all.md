# A restored cluster applied a dead letter after all

**Found by.** The tester of the operator's tools.

**How it showed.** After a backup, a Kafka record was set aside as too far ahead, and was later sent again. The restored cluster applied both, and had the edge twice.

**Cause.** [The verdict](known_k42_dead_letter_is_applied_after_all.md) was only in the bookmark, which a restore puts back. Every record since the backup was judged by the present clock.

**Fix.** When it opens a partition or a slot, the connector reads its dead-letter file. It refuses a time again if the file lists it as too far ahead for that source and offset. The line is then repeated.
0.8.0 did so only for Kafka, and also refused to remove the old edge of a Debezium update that had the same time. That left a wrong edge if the file had lost the letter of the row's insert.

**Test.** `test_a_dead_letter_stays_one_in_a_cluster_from_before_it` and the next in `tests/connectors/test_time_limits.py`, and `test_a_dead_letter_stays_one_under_a_bookmark_from_before_it` in `tests/connectors/postgres/test_held_rows.py`.

**Cost.** One pass over the file for each partition that is opened or connection to a slot, if the model has times, and memory for those letters about times. Speed was not measured.

**Still open.** Without those lines, the record is applied: neither the backup nor the topic has the verdict. That is the test's expected failure. A cluster that read the record early and one that read it late leave the same backup and source, so no fix exists.

**Options.** Judging by Kafka's timestamp would need no file, but producers often set it from the same wrong time.
