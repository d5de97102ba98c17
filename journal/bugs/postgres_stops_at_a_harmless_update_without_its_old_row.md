# A harmless update without its old row stops the connector (open)

**Found by.** The tester of the connectors' fixes. 0.8.0 went on.

**How it showed.** With `--dead-letter`, a row was updated in a partition that lacked `REPLICA IDENTITY FULL`. No edge changed, yet the connector stopped with "no longer those that were followed". There are three cases:

- The table also gives vertices, and the update changed features.
- The update changed an unmapped column of the primary key.
- 0.8.0 had set aside an earlier such update.

**Cause.** [Such an update leads to a comparison](postgres_own_delete_is_refused_after_an_update_without_its_old_row.md) of the tables with the bookmark's sums.
A row's checksum covers its features too. An old row that is only a key is subtracted as if it were whole. And 0.8.0 left wrong sums after every such update.

**Why it is open.** In these cases the sums cannot tell whether an edge changed. Going on without the comparison would let the row's delete take another row's edge, which is worse than a stop.

**What to do.** Set the identity, and give the `accept_difference` that is printed. The test checks that the edges are then right.

**Test.** `test_an_update_without_its_old_row_that_changes_no_edge_does_not_stop_it` in `tests/connectors/postgres/test_held_rows.py` is expected to fail.

**Options.** Neither was tried. Sums of the edges alone would mend the first case, but a bookmark has no room for them. Renewing the sums at the upgrade would mend the third, but would hide a real difference.
