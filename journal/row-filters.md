# Row filters

**The problem.** Most tables keep deleted rows, and the first of those stopped the connector.

| who judges a row | what goes wrong |
|---|---|
| PostgreSQL, by a publication's row filter | One filter for a table, not for an entry. Its owner must alter the publication, and Kafka gets nothing. |
| SQL in the first copy, and Python in the stream | Two meanings. Where they differ, a delete removes another row's edge. |
| **One function, of a cell's text** | Chosen. The first copy calls it once for each distinct value of a column. A test compares each form with PostgreSQL's own verdict. |

Text has no `<`, which depends on a collation. `char` and `citext` are refused for their equality. A `real` compares as it is printed, so `score > 0.1` fails for 0.1, where PostgreSQL widens it first and passes it.

## A filter that changes

A row that no entry admits has the checksum 0, and one that all admit has the checksum that it had without a filter. So the comparison that follows a migration also tells whether a new filter changes any applied row's verdict.
That lets a user whose connector has stopped at its first `deleted_at` add the filter and go on. It needs a bookmark without a batch in flight, since the sums are only known at its end. A topic has no such sums, and its filter is fixed.

## Vertices

A vertex that leaves its filter loses its features, as a deleted one does by default. `remove_vertex` is refused with a filter: no foreign key cascades a soft delete, so the rows of its edges remain, and undoing the delete would have to find them all again.
Serving "an edge counts while both its ends pass" needs a join at the transaction's moment. We did not build it.
