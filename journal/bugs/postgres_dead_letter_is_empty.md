# A dead letter said nothing of its change

**How it showed.** A change without its old row was set aside as `{"before":null,"after":null}`, and its valid new row was not applied.

**Found by.** The review of `4293658`.

**Cause.** The decoder raised before it had read either row. It also left out a mapped column that had another name at the time.

**Fix.** Both rows are read first. The letter has the key and the new row, and leaves out only columns that are known not to be mapped. A vertex's
features are still set, since they need no old row.

**Test.** `test_a_dead_letter_holds_what_was_sent_and_a_vertex_needs_no_old_row` in `tests/connectors/postgres/test_migrations.py`.
