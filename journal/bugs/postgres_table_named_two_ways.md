# A table with two names was followed for only one

**How it showed.** A mapping had `listings` and `public.listings`. The first copy was right, and later changes went only to the last entry.

**Found by.** The review of `4293658`.

**Cause.** Tables were found by name, and their changes by oid.

**Fix.** Entries are gathered by oid.

**Test.** `test_a_table_may_be_named_in_two_ways_and_its_entries_may_not_exchange_values` in `tests/connectors/postgres/test_migrations.py`.
