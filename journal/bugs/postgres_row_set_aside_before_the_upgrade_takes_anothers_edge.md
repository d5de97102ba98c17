# A row that an earlier release set aside was taken for added

**Found by.** The tester of the connectors' fixes, on slots of 0.4.0 and 0.6.0.

**How it showed.** As [the bug that `SLOT_held` fixed](postgres_row_once_dated_ahead_takes_anothers_edge.md), for rows that were dead letters before the upgrade.

**Cause.** That table began empty, since earlier bookmarks do not say which rows were too far ahead.

**Fix.** The cluster's clock never goes back, so a row that is too far ahead at the upgrade was never added. The connector reads the tables that have times, winds them back to the bookmark by the slot's changes, and lists each such row that `SLOT_held` lacks.
The memo says that this was done, together with the new total. Until a bookmark has that memo, each start takes the earlier try out and lists the rows again. It also covers a slot that went through 0.7.0.

**Test.** `test_a_row_that_an_earlier_release_set_aside_takes_no_other_rows_edge` in `tests/connectors/postgres/test_held_rows.py`.

**Cost.** One reading of those tables and of the slot at the first start, while changes wait. A bookmark may have 278 bytes, up from 276 (log format 13).

**What 0.9.0 left.** A row whose time became allowed before the upgrade is not found. An earlier release that read the row early set it aside, and one that read it late added it. Both leave the same tables, slot and memo.

**Options.** Only the graph tells those two apart, but a write token cannot read edges, and other sources may have equal ones. The dead-letter file may be on another machine, and does not show whether the row was sent again or its edge added by hand. Listing such a row would double its edge at its next update.
Stopping at the upgrade would have to stop every slot whose mapping has a time, since any row may be such a one, and nothing that the connector can read would show that they had been mended.

**Closed in 0.10.0.** Only the operator knows, so that last option was taken: an earlier release's slot whose mapping has a `time` stops once, and asks for `accept_old_slot`. The search of the tables is deleted.
The test is `test_an_earlier_releases_slot_stops_once_and_asks` in `tests/connectors/postgres/test_held_rows.py`.
