# A row that was once too far ahead was never added

**Found by.** The tester of the connectors.

**How it showed.** After its dead letter, the row's later, valid records added nothing and said nothing.

**Cause.** The state held the refused values as if they had been added, so that a rebuild would give the same sum at any time.

**Fix.** The state holds only what was added. [Its copy](known_k30_lost_state_forces_a_rebuild.md) keeps that verdict. A rebuild from the topic tries today's verdicts, and then the earlier releases' rule, and the sum decides.

**Test.** `test_a_row_that_was_too_far_ahead_is_added_by_its_next_record` in `tests/connectors/test_time_limits.py`.

**Cost.** With neither file nor copy, a state whose refused time has since become valid cannot be rebuilt, and the connector stops.

**Options.** Removing and adding the edge at every update would take another row's equal copy.
