# Watching the tables

## The problem

A slot sends changes of rows. It does not send a partition that is truncated, attached or dropped, a column that is rewritten, or what
happened while a table was out of the publication. The catalogue shows that one of these may have happened, but not whether it mattered:
`TRUNCATE` and `VACUUM FULL` both give a partition new files, and a dropped partition may have been empty.

| | what goes wrong |
|---|---|
| Stop at every change of the catalogue | Everyday maintenance stops the connector. |
| Event triggers | They need a superuser, and do not fire for `TRUNCATE`. |
| Publish the partitions, not their table | It shows truncations and nothing else, and every existing publication would have to change. |
| **Keep the sum of all rows' checksums, and compare it with the tables** | Chosen. It needs no guess about what a migration did. It costs a read of the tables. |

## How it works

The bookmark holds that sum, and checksums of the *shape*: the facts in the catalogue that could change rows unsent. The shape is read before each move
of the bookmark. If it differs, the connector goes back to the bookmark, reads the tables under one snapshot, and looks into the slot for
the changes since the bookmark that the snapshot sees. The tables must add up to the sum and those changes. Addition does not depend on order,
so the snapshot need not match any one LSN.

If they agree, all up to that snapshot is applied before the shape is read again, so migrations in a row cannot starve it.

Two cases need more. A partition can come and go between two looks, so a change in a partition that the shape lacks also starts a comparison.
And a new, empty partition is so common that a running connector takes it without one.

A truncation that the slot does send is a bad record. That table's sum is then taken afresh. [At first](bugs/postgres_truncation_excuses_other_tables.md) there was one for all.

## Cost

With 100 rows in each transaction, `benchmarks/connectors.py` took 145,000 updates a second before, at 6.0 µs of the connector's CPU each, and 102,000 after, at 9.1 µs.
That is one run of each, on 3 cores of a busy AMD EPYC. It includes [netting](bugs/postgres_moving_a_row_removes_its_edges.md) the benchmark's vertices, whose ids have no unique index.

## Going on

The error gives a code for this one difference. `accept_difference` with that code takes the tables' sum as the new one. The graph is not mended: we
have only a sum, and cannot tell which rows differ.
