# A flattened delete in Kafka added an edge

**How it showed.** Debezium's `ExtractNewRecordState` sends a delete as the old row with `"__deleted": "true"`. A follow and its delete left two copies of the edge.

**Found by.** The review of `7adf3aaf`.

**Cause.** Each plain record was an insert, whatever its other fields said.

**Fix.** Rows of every format go through the check for marks of deletion that files have. A plain row of edges is bad if it has `__deleted` at all, since an update has it too, as false.

**Test.** `test_a_bad_record_adds_nothing` in `tests/connectors/test_mapping.py`.

**Cost.** A column such as `is_active` may need `ignore`. A flattened update with no mark at all is [another bug](kafka_flattened_update.md).
