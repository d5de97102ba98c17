# The PostgreSQL connector dropped a user's table named `SLOT_held`

**Found by.** The tester of the connectors' fixes. No release had it.

**How it showed.** With the slot `orders`, and a role that owned the tables, the first copy dropped the shop's `orders_held` in silence.

**Cause.** The connector took any visible table of that name and owner for its own.

**Fix.** It must also have the connector's comment. Any other is "in the way", once the list is needed.

**Test.** `test_a_users_table_of_the_lists_name_is_left_alone` in `tests/connectors/postgres/test_held_rows.py`.

**Options.** Falling back to another name would leave two lists if two roles took turns.
