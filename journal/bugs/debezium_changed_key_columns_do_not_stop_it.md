# A key of other columns sent a whole topic to the dead letters

**Found by.** The tester of the clients and connectors.

**How it showed.** The key went from `(id)` to `(id, shop)`. With `--dead-letter`, every later record was set aside, with no lag.

**Cause.** A fact about the topic was taken for one bad record.

**Fix.** A missing key, or one of other columns, is a stop. `accept_loss` turns one such record into a bad record.

**Test.** `test_a_key_of_other_columns_stops_it_even_with_dead_letters` in `tests/connectors/test_debezium_keys.py`.

**Cost.** A stray record of that kind needs an operator.
