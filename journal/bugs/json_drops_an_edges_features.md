# JSON dropped an edge's features when there was no op

**How it showed.** `{"src": 1, "dst": 2, "features": [...]}` added a bare edge. The same row in a table was refused.

**Found by.** The review of `4293658`.

**Cause.** `op` had `add_edge` as its default, so nothing could tell that it had been left out.

**Fix.** Such an update is refused, in files, over HTTP and from Kafka.

**Test.** `test_the_features_of_an_edge_are_not_dropped` in `tests/connectors/test_files.py`.
