# Debezium's edges stop though nothing is lost

**Open.** **Found by.** The tester of the fixes to the connectors and the clock. Each is a stop, and none gives a wrong graph. No fix has been tried.

| when | cause | way on |
|---|---|---|
| Retention has taken a row that was read, and compaction overtakes the connector while it is away. | That row looks like one that went with its tombstone. | `accept_loss` |
| Debezium repeats a delete whose row's records had all gone before they were read. This was seen only in the seeded histories. | A gap explains unknown keys only up to the partition's end at that moment. | `accept_loss` |
| The state is rebuilt from a whole topic, after a row was set aside as too far ahead and its time has become allowed. | The topic does not show which rows were refused, so the sum differs. | the state's file or copy, or else an empty cluster |

**Tests.** The expected failures in `tests/connectors/test_gaps.py`, which are the strict forms of two stops that the seeded histories allow, and `test_a_whole_topic_rebuilds_the_state_though_a_row_was_too_far_ahead`.
