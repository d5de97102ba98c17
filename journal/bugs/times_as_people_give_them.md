# Some ordinary times were misread, ignored or refused

**Found by.** A tester who gave times from NumPy, pandas, Arrow, Polars, DuckDB, PostgreSQL and files of text.

| given | what happened | now |
|---|---|---|
| `2026-01-31+01:00` | It was read as one o'clock, since Python takes any character for the `T`. | One pattern says what text is a time, and this is refused. |
| a table with `created_at`, `ts`, `date` or `event_time`, and no `time` | Its old edges got the clock's time, in silence. | It is refused, as one with `timestamp` was. Refusing any column of timestamps would also have refused `loaded_at`. |
| `pd.NA`, or empty text outside a CSV file | refused | the default, as the docs say |
| `2026-01-31 04:00:00.000 -0800`, or a lower-case `t` and `z` | refused | read |
| microseconds in a `double precision` column, which PostgreSQL prints as `1.8e+15` | a bad record | read |
| a removal whose time is over a day ahead of a real clock | `serve` refused it. A cluster acknowledged it and removed nothing, which hid a wrong unit. | Both refuse it. A connector passes over the deletion of such a row, since its edge was never added. |

**What failed.** We also tried to let a manual clock start before 1970, for a graph that is all older. But a snapshot marks its clock by the sign, so no worker could load the graph. Edges may still be that old.

**Left as it is.** A row of a followed table whose time is null stays a bad record. With the default time, its deletion would take the oldest copy, which may be another row's.

**Tests.** `tests/protocol/test_times.py`, `tests/connectors/test_times.py` and `tests/log/test_clock.py`.
