# A restored cluster applied half of a table's dead letter

**Found by.** The tester of the connectors' fixes.

**How it showed.** A Debezium or PostgreSQL row gave two edges, whose times were both too far ahead. Once they were allowed, a backup from before was restored with the same dead-letter file, and one edge was added.

**Cause.** A letter's reason named only one of the row's problems, and only the times that it names are [refused again](restore_applies_a_dead_letter_after_all.md).

**Fix.** The reason also names every time of the row that is too far ahead.

**Test.** `test_no_time_of_a_debezium_letter_is_applied_in_a_cluster_from_before_it` in `tests/connectors/test_time_limits.py`, and `test_a_rows_dead_letter_names_each_time_that_is_too_far_ahead` in `tests/connectors/postgres/test_listings.py`.

**Cost.** Longer reasons. A letter that an earlier release wrote still names one time, so a restore adds the row's other edge, as the table has it.

**Options.** Refusing every time of a listed record would cover those letters too, but would lose an edge whose time had been allowed.
