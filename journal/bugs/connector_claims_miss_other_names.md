# A new slot or group doubled edges that it knew by another name

**How it showed.** A new slot or group gave 20 edges for 10 rows, and was not refused, if its mapping had `kind = ["user", "rates", "movie"]` for `kind = "rates"`.
So did a new slot after a column was renamed, or after the table had become a partition of the one that it mapped.

**Found by.** A tester of the connectors.

**Cause.** [A claim](connector_with_a_new_name_doubles_its_edges.md) was named from the words of the mapping, and for the mapped table alone.

**Fix.** A claim names its type in full. The other spellings are its aliases, which are checked and taken over, but never made. A stream that has a claim under any of
them keeps it, so none that ran before is refused. A table is also claimed by the numbers of its columns. For a new slot, the claims of the table's partitions
and ancestors are aliases too.

**Test.** `test_a_claim_holds_however_its_type_is_spelled` in `tests/connectors/test_streams.py`, and
`test_another_slot_does_not_copy_the_same_edges_under_other_names` in `tests/connectors/postgres/test_slots.py`.

**Cost.** One more name for each entry of a table's edges, which an older slot takes when it next starts. Before its copy, a new slot asks the sequencer about
three names for each partition and entry, or twelve with types, and does so three times.

**What that left open.** A slot that last ran on the previous release has claims only under its columns' names. If a column is renamed before that slot starts again, a new slot
doubles its edges. The claim is a hash of a name that PostgreSQL no longer has, and the slot has left a receipt, so it is not listed among those that may have any edges.
`test_another_slot_knows_a_column_that_was_renamed_before_the_first_claimed_its_number` was expected to fail.

**Closed.** Claims and those tests are gone. [A new source now names the others](../naming-the-other-sources.md), whatever its tables and columns are called. The test is `tests/connectors/postgres/test_identity.py`.
