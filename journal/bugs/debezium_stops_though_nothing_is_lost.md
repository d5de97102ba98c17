# Debezium's edges stopped though nothing was lost (a limit remains)

**Found by.** The tester of the fixes to the connectors and the clock. Each was a stop that those fixes had brought, and none gave a wrong graph.

| when | cause | fix |
|---|---|---|
| Retention had taken a row that was read, and compaction overtook the connector. | That row looks like one that went with its tombstone. | The bookmark holds when the partition last had nothing unread. A process that has watched `delete.retention.ms` since then, with no lapse of 1.5 s, goes on. So it does for a replaced row of a topic of vertices. |
| Debezium repeated a delete whose row's records had all gone before they were read. | A gap explained unknown keys only up to the partition's end at that moment. | It also explains any change that was committed before that moment, by `source.ts_ms`. |
| The state was rebuilt from a whole topic, after a row was set aside as too far ahead and its time had become allowed. | The topic does not show which rows were refused, so the sum differed. | [A verdict depends on the record alone](../times-far-ahead.md). Up to 0.9.0, rows were taken out by guesses until the sum fitted, which failed if the lag had varied. |

**Tests.** The last four in `tests/connectors/test_gaps.py`, and `test_a_whole_topic_rebuilds_the_state_though_a_row_was_too_far_ahead`. The seeded histories again excuse only the stops that they did in 0.4.0. No time passes in them at a restart.

**Cost.** Up to one more request a second for each partition that has records. The watch uses the wall clock, since its times pass between machines.
If the machine that wrote a bookmark runs ahead of the next, a purge within that difference could go unseen, for rows that cannot be looked for.

**What cannot be fixed.** If no process watched, and retention has taken a row that was read, compaction still stops the connector, and so the first half of the tester's script still shows a stop.
`test_unwatched_compaction_stops_it_once_retention_has_taken_a_row_that_was_read` has two histories that leave the same topic and settings, and different tables. Going on would bring back [the purged tombstone's edge](kafka_purged_tombstone_leaves_its_edge.md).

**Options.** Trusting the watch before looking for the rows would save a reading, but would miss a purge within one lapse where the rows can show it.
