# PostgreSQL's rows that were marked as deleted were added

**Found by.** The tester of the clients and connectors.

**How it showed.** `status = 'deleted'`, a generated `is_deleted`, and `deleted_at` in a table of vertices all passed.

**Cause.** This source used fewer of the shared rules, and only for edges and for columns that are sent.

**Fix.** It judges statuses and vertices too, and does not start with a generated marker that the entry does not `ignore`. Columns whose names suggest nothing are still not judged, since the first copy would have to read whole rows.

**Test.** `test_every_kind_of_mark_stops_it` in `tests/connectors/postgres/test_migrations.py`.

**Cost.** Such a table may now need `ignore`.
