# A tombstone that was purged while the connector was away left its edge

**Found by.** The tester of the connectors.

**How it showed.** An operator lowered `delete.retention.ms` and put it back. The connector then passed over the gap.

**Cause.** The setting at the first start and the setting now were taken to hold in between.

**Fix.** The setting counts only while this process looks at it at least every 5 s, and only until the partition has caught up. Otherwise the partition is opened and read again.
For edges, every key that has one must still have a record, and a gap over such a key's tombstone is judged anew. For vertices, the bookmark counts the rows that were read, and all must still be there.

**Test.** `test_a_tombstone_that_was_purged_unwatched_stops_it` and the next four in `tests/connectors/test_gaps.py`. `WiderHistory` has purges.

**Cost.** A request each second for each topic, and a second reading at the first such gap after a start. Edges no longer stop just because a day has passed.

**Still open.** Without a state, a vertex's replaced row looks like a purged one. So that topic now stops if compaction overtakes the connector while [no process watches](debezium_stops_though_nothing_is_lost.md).
One case of `test_a_vertexs_row_may_be_replaced_while_the_connector_is_away` is expected to fail. So does any topic stop whose rows retention has also taken.

**Options.** Trusting the setting until the first end of the partition would leave the same loss after a crash during the first read. Counting rows for edges too was tried first, and the seeded histories showed that it stopped without need.
