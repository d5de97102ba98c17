# A row that an earlier release set aside was taken for added (partly open)

**Found by.** The tester of the connectors' fixes, on slots of 0.4.0 and 0.6.0.

**How it showed.** As [the bug that `SLOT_held` fixed](postgres_row_once_dated_ahead_takes_anothers_edge.md), for rows that were dead letters before the upgrade.

**Cause.** That table began empty, since earlier bookmarks do not say which rows were too far ahead.

**Fix.** The cluster's clock never goes back, so a row that is too far ahead at the upgrade was never added. The connector reads the tables that have times, winds them back to the bookmark by the slot's changes, and lists each such row that `SLOT_held` lacks.
The memo says that this was done, together with the new total. Until a bookmark has that memo, each start takes the earlier try out and lists the rows again. It also covers a slot that went through 0.7.0.

**Test.** `test_a_row_that_an_earlier_release_set_aside_takes_no_other_rows_edge` in `tests/connectors/postgres/test_held_rows.py`.

**Cost.** One reading of those tables and of the slot at the first start, while changes wait. A bookmark may have 278 bytes, up from 276 (log format 13).

**Still open.** A row whose time became allowed before the upgrade is not found, and that case of the test is expected to fail. An earlier release that read the row early set it aside, and one that read it late added it. Both leave the same tables, slot and memo.

**Options.** Only the graph tells those two apart, but a write token cannot read edges, and other sources may have equal ones. The dead-letter file may be on another machine, and does not show whether the row was sent again or its edge added by hand. Listing such a row would double its edge at its next update.
Stopping at the upgrade would have to stop every slot whose mapping has a time, since any row may be such a one, and nothing that the connector can read would show that they had been mended.
