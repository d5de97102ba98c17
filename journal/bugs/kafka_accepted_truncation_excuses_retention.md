# Accepting a truncation also accepted all that retention took

**Found by.** The tester of the clients and connectors.

**How it showed.** While the operator decided, retention deleted 99 inserts after the truncation. The same setting skipped them.

**Cause.** The setting named an offset, and no cause.

**Fix.** A stop at a record adds its cause, as in `follows/0/1/truncation`. A bare offset excuses only missing records.

**Test.** `test_accepting_what_a_record_shows_does_not_excuse_its_loss` in `tests/connectors/test_gaps.py`.

**Cost.** A setting from an earlier release's message must be copied again.
