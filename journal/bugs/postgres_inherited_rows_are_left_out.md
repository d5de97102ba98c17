# The rows of a table that inherits from a mapped one were left out

**How it showed.** `follows` had a child made with `INHERITS`. A query counted 13 rows, the graph had 2 edges, and the connector ran on without a word.

**Found by.** A tester of the connectors.

**Cause.** The copy reads `ONLY` the parent, and the slot sends a child's changes under the child's own name. Nothing looked for such children.

**Fix.** Each look at the catalogue also finds the unmapped children of mapped tables, and the connector stops at one. They can be mapped, or left out by
`table = "ONLY follows"`. A slot of an earlier release has always followed only the parent, perhaps beside another slot for the child. It goes on, and warns.

**Test.** `test_rows_of_a_table_that_inherits_are_left_out_only_if_the_mapping_says_so` in `tests/connectors/postgres/test_slots.py`, and the next.

**Cost.** One name for each new slot, which tells it from an older one. A new child stops the connector even while it is empty.

**Since.** A warning left the rows of an older slot's children out all the same. That slot now stops too, until its mapping says `ONLY`, and the name is no longer taken.
