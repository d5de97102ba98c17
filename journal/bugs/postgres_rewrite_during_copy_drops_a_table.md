# A table that was rewritten during the first copy was copied as empty

**How it showed.** A column was added to the second table while the first was copied. None of its 50 rows reached the graph.

**Found by.** The review of `4293658`.

**Cause.** To an older snapshot, a rewritten table looks empty. Each table was locked only when the copy got to it.

**Fix.** All are locked first. If one was rewritten between the snapshot and its lock, the copy begins again with a new slot.

**Test.** `test_a_table_that_is_rewritten_as_the_copy_begins_is_copied_whole` in `tests/connectors/postgres/test_slots.py`.

**Cost.** A migration of any mapped table waits until the copy is staged.
