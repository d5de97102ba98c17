# A dead letter was applied after all

**Found by.** The review of the known bugs. The tester of the connectors reproduced it.

**How it showed.** A record over a day ahead was set aside, and the connector was killed. Its successor, a little later, applied it.

**Cause.** That verdict depends on the clock, and the letter was written before anything recorded it.

**Fix.** Before the letter, the bookmark gets a `TimeLimit`: up to that record or transaction, any later time is refused. It moves by compare-and-set, so a zombie writes no letter.
There is one limit, so a later record that is valid only by the newer clock waits until the earlier ones are applied. PostgreSQL's first copy can be made afresh, so it stages its letters and writes them once the bookmark names that copy.

**Test.** All in `tests/connectors/test_time_limits.py`. Also `test_a_copy_that_is_given_up_has_written_no_dead_letter` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** One write to the log for each such record or transaction. A bookmark may have 276 bytes, up from 256.

**Options.** 0.5.0 kept a list of refusals that were shared for a minute. The list could outgrow a bookmark, refused some valid records, and left out the first copy.
Kafka's own timestamp is often set from the same wrong time. Writing the letter after the bookmark has passed could lose it.
