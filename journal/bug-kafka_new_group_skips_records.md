# A new Kafka group that was set too far on skipped records (partly open)

**How it showed.** A connector had applied a partition up to offset 3. A new group was set to offset 5, as resetting it to the latest would do, and given `start = "committed"`.
It took over, and the two records between were never applied. There was no error.

**Found by.** A tester of the clients and connectors suspected it, and another ran it.

**Cause.** A [takeover](bug-kafka_old_group_goes_on_after_a_takeover.md) was checked only for records that would be applied twice. And the old group's bookmark was taken for what it had applied,
though it may name a batch that was never sent.

**Fix.** Until its first batch, a new group stops if the old one's last batch is not applied, or if there is or was a record between them. It names the right offset.
Transactions' markers and aborted records do not count. `auto.offset.reset = "earliest"` accepts that loss, as it does others.

**Test.** `test_another_group_skips_no_record_that_the_first_has_not_applied` in `tests/connectors/test_kafka.py`.

**Cost.** A few requests at a takeover.

**Still open.** A group of an earlier release that has not run since the upgrade has no claims, so a new one may still begin beyond it, and skip the records between.
Nothing records which edges the old one mapped. Stopping would also stop a new group that is meant for other edges of the topic, so it was not built.
Running the old group once gives it claims. `test_another_group_skips_no_record_that_one_of_an_earlier_release_has_not_applied` is expected to fail.
