# A Kafka connector reported a lag of 0 when it did not know the lag

**How it showed.** The broker's connections broke while it was asked where a partition ends. `graphtide_ingest_lag_records` was 0, and not absent.

**Found by.** A developer of the connectors, by reading, and then through a proxy that drops those requests.

**Cause.** The library then gives the offset -1001, and no error. The lag was the difference, but at least 0.

**Fix.** Such a partition is left out.

**Test.** `test_there_is_no_lag_while_the_broker_does_not_say_where_a_partition_ends` in `tests/connectors/test_kafka.py`.

**Cost.** None.
