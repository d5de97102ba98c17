# An expired tombstone left the features of a row that had no edge

**Found by.** The tester of the fixes to the connectors and the clock. No release had it in this form: it came with [the fix for purged tombstones](kafka_purged_tombstone_leaves_its_edge.md).

**How it showed.** One topic gave users, and edges to a nullable referrer. A user without a referrer was deleted while the connector was away, and its tombstone expired. The connector went on, and the features stayed.

**Cause.** After a gap, only keys with edges were looked for. The state held a row that has only a vertex as it held a deleted one. Every row of the seeded histories has an edge.

**Fix.** Such a row has a mark in the state, which is in the sum. An earlier release's state gets its marks from the topic, at the first start.
A row that the topic has lost by then gets none, so let the connector catch up before the upgrade.

**Options.** A mark outside the sum needs no migration, but an old file could then lack it unnoticed. Counting rows, as for vertices alone, stops without need.

**Test.** `test_a_row_with_only_a_vertex_is_missed_once_its_tombstone_is_gone`.

**Cost.** Two bytes for each such row.
