# A new Kafka group that was set too far on skipped records

**How it showed.** A connector had applied a partition up to offset 3. A new group was set to offset 5, as resetting it to the latest would do, and given `start = "committed"`.
It took over, and the two records between were never applied. There was no error.

**Found by.** A tester of the clients and connectors suspected it, and another ran it.

**Cause.** A [takeover](kafka_old_group_goes_on_after_a_takeover.md) was checked only for records that would be applied twice. And the old group's bookmark was taken for what it had applied,
though it may name a batch that was never sent.

**Fix.** Until its first batch, a new group stops if the old one's last batch is not applied, or if there is or was a record between them. It names the right offset.
Transactions' markers and aborted records do not count. `auto.offset.reset = "earliest"` accepts that loss, as it does others.

**Test.** `test_another_group_skips_no_record_that_the_first_has_not_applied` in `tests/connectors/test_kafka.py`.

**Cost.** A few requests at a takeover.

**Groups of earlier releases.** One that has not run since the upgrade has no claims, so a new group could still begin beyond it. Nothing records which edges it mapped, so it is now taken
to have any that no group has claimed, and the same check is made against it. The tests are `test_another_group_skips_no_record_that_one_of_an_earlier_release_has_not_applied`
and `test_a_group_for_other_edges_may_begin_beyond_one_of_an_earlier_release`.

That also stops a new group that is meant for other edges of the topic, or whose gap a second old group has applied. The message gives two ways on: start the old group once, which gives it
claims, or give `apply_again`. A new group that begins before the old one's end needed the same already.

## Closed by a new design

[Naming a stream by its topic](../kafka-streams-by-topic.md) replaced the fix above, with its settings and most of its tests.
A new group goes on from the same bookmark. `tests/connectors/test_kafka.py` tests it.
