# A row that an earlier release set aside is still taken for added (open)

**Found by.** The tester of the connectors' fixes, on slots of 0.4.0 and 0.6.0.

**How it shows.** As [the bug that `SLOT_held` fixed](postgres_row_once_dated_ahead_takes_anothers_edge.md), for rows that were dead letters before the upgrade.

**Cause.** That table begins empty, since earlier bookmarks do not say which rows were too far ahead.

**Test.** The expected failure in `tests/connectors/postgres/test_held_rows.py`.

**Options.** None was tried. A comparison at the upgrade could list the rows that are still too far ahead, wound back to the bookmark. Only the dead-letter file knows the others.
