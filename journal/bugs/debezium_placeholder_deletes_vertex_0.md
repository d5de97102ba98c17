# A delete of Debezium's struck vertex 0

**How it showed.** A table of vertices had a surrogate primary key, and PostgreSQL's default replica identity. Deleting a row zeroed vertex 0, and left the row's own
vertex as it was. The envelopes were written by hand.

**Found by.** Reading the code.

**Cause.** PostgreSQL sends only the old row's key, and Debezium fills the other `NOT NULL` columns with their defaults, or with 0, false or an empty value.
The 0 was taken for the id. The docs asked for `REPLICA IDENTITY FULL` only on tables with edges or large arrays.

**Fix.** In `kafka/placeholders.py`, a change from PostgreSQL is a bad record if its old id is 0, is not in the record's key, and its old features are all 0, or one is null or empty.
Its new row is still applied. An update that leaves the id at 0 deletes nothing, and is not refused. The docs ask for that identity on such tables too. Topics with edges have always needed it, and are not checked.

**Test.** `test_a_delete_that_has_a_placeholder_for_its_id_leaves_vertex_0_alone` in `tests/connectors/test_kafka.py`, and
`test_an_old_row_that_has_only_its_key_does_not_name_vertex_0` and the next two in `tests/connectors/test_mapping.py`.

**Cost.** Such topics' records are parsed once more. Under a surrogate key, a delete or renumbering of vertex 0 that has its whole old row is refused too if its features are single numbers that are all 0, or include a null.

**What that left open.** An old row whose features have other defaults is just what the real delete of a vertex 0 with those features would be, so one record cannot tell them apart.
Nor is anything noticed if the id has a default other than 0, or if the record's key is not the primary key as a JSON object. And an update that changes such an id comes with no old row,
so the old vertex keeps its features. `test_an_old_row_that_has_only_its_key_may_have_defaults_for_features` is expected to fail.

## Closed by a new design

[Following Debezium by key](../debezium-by-key.md) replaced the fix above, with its settings and most of its tests.
A vertex is named by its record's key, which must be its id. `tests/connectors/test_debezium.py` tests it.
