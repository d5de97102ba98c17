# Arrow's nanoseconds needed pandas

**Found by.** The tester of the connectors.

**How it showed.** Without pandas, a record with a `timestamp[ns]` was a bad record.

**Cause.** `to_pylist` has no other type for such a time.

**Fix.** Those columns are rounded down to microseconds first.

**Test.** `test_arrows_nanoseconds_round_down_and_need_no_pandas` in `tests/connectors/test_times.py`.

**Cost.** None.

**Options.** A plain cast rounds up before 1970.
