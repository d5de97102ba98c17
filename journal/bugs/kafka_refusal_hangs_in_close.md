# A connector that refused a partition could hang without saying why

**How it showed.** Once in a whole run of the suite, `test_retention_is_noticed_in_a_partition_that_has_had_no_record` waited 120 s for a connector to stop. Its output was not kept.

**Found by.** That test. We first suspected a silent loss, but the bookmark was at 0 and the partition began at 4, so no path could apply a record.

**Cause.** A refusal is raised inside the group's callback. If the callback has assigned nothing, the client library assigns every partition itself, at the group's offsets. The connector then closed the consumer at once,
and that call sometimes never returned, so the error was never printed. In its debug log the group does reach its final state. We did not find where it waits after that.

| the test's steps, repeated | rounds | hung |
|---|---|---|
| real connectors, 25 s for each | about 300 | 0 |
| the library alone, raising in the callback | 259 | 1, in `close` |
| the same, in a group that had had no earlier member | 1,386 | 0 |
| the library alone, raising, with its debug log | 793 | 11 took over 9 s to close |
| **the same, assigning nothing before it raises** | 869 | 0 |

So the suite's own failure is explained by inference: the library alone hangs on the same steps.

**Fix.** A callback that fails assigns no partitions. And since `close` has no timeout, and other hangs in it are reported (librdkafka 4884), the connector waits 10 s for it and then goes on.

**Test.** That test, unchanged, and `test_a_consumer_that_never_closes_holds_up_no_stop` in `tests/connectors/test_topics.py`.

**Cost.** If `close` does hang, the group must time the member out, and a process that joins again keeps the old consumer's threads.
