# Three more kinds of marked PostgreSQL row were added

**Found by.** The second tester of the clients and connectors.

| how it showed | cause | fix |
|---|---|---|
| `listing_status = 'deleted'` passed. | Only a bare `status` counted. | Any name with the word `status` or `state` counts. |
| A migration turned a code into `'deleted'`. | A comparison read no markers. | It judges them as the first copy does. |
| The publication's list of columns left out `deleted_at`. | Only filters of rows were checked. | The connector does not start. |

**Test.** `test_every_kind_of_mark_stops_it` and the next, in `tests/connectors/postgres/test_migrations.py`.

**Cost.** The role must be able to read those columns, or the entry must `ignore` them.

**Options.** Judging every column of text, as for files, would have the first copy read whole rows, and let a word that a user typed stop a slot.
