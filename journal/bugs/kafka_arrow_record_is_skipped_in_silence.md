# An Arrow record with no known column was skipped

**Found by.** The tester of the clients and connectors.

**How it showed.** 1,000 edges with the columns `source` and `target` were neither applied nor set aside.

**Cause.** The Arrow reader made a table of no rows of it.

**Fix.** That reader, which HTTP shares, now refuses it.

**Test.** `test_an_arrow_record_with_no_known_column_is_a_bad_record` in `tests/connectors/test_debezium.py`.

**Cost.** None.
