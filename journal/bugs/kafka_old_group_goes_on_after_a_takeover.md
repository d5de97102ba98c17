# A group that had been replaced went on, and doubled edges

**How it showed.** A new `group.id` began where the old one had stopped, while a process of the old one was only paused. Then both applied every later record.

**Found by.** A tester of the connectors suspected it, and a developer ran it.

**Cause.** A process looks at its [claims](connector_with_a_new_name_doubles_its_edges.md) only as it begins.

**Fix.** Before the new group takes a claim, it marks the old one's bookmark, by compare-and-set. If the old one has moved that first, the new one stops.
Otherwise the old one can no longer move it, and stops.

**Test.** `test_a_group_that_still_runs_stops_once_another_has_taken_over` in `tests/connectors/test_kafka.py`.

**Cost.** A few requests at a takeover. The old group needs `apply_again` to go on with any edges of that partition, even with others.

## Closed by a new design

[Naming a stream by its topic](../kafka-streams-by-topic.md) replaced the fix above, with its settings and most of its tests.
Both groups share one bookmark, so each record is applied by only one. `tests/connectors/test_kafka.py` tests it.
