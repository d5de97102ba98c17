# A table of changes added the edges that it deleted

**How it showed.** With a column `Op`, `OP`, `_change_type` or `__deleted`, an insert and its delete left two edges.

**Found by.** A review of the release.

**Cause.** `op` was matched by its exact spelling, every other column was ignored, and a row without `op` is an addition.

**Fix.** Our names match in any letter case, and unused columns are watched for marks of change. See [the design](../reading-other-tools-files.md).

**Test.** `tests/connectors/test_change_markers.py`, through tables, HTTP's Arrow, `ingest`, `--graph` and single records.

**Cost.** A column such as `is_active` or `operation` that means something else must be left out, or named in `--ignore`.
