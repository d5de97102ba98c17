# One table's truncation excused what the others had lost

**How it showed.** With `--dead-letter`, `users` was truncated and a partition of `views` was dropped. The connector wrote one letter, for `users`, and ran on
with 10 edges for 5 rows. `TRUNCATE users, views` also gave a letter for `users` alone.

**Found by.** A tester of the connectors and clients.

**Cause.** There was one sum for all tables, which a truncation set afresh. And only the first table of a truncation was decoded.

**Fix.** The bookmark has six sums of 32 bits, and a truncation excuses only its own tables. Each of those gets a letter.

**Test.** `test_a_truncation_that_is_set_aside_names_its_tables_and_excuses_no_other` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** Beyond six, tables share sums. Truncating one of those stops the connector even with `--dead-letter`, until the difference is accepted.
