# A Kafka connector that lost its broker as it began stopped for "offset -1001"

**How it showed.** `test_a_broker_that_goes_away_during_a_login_is_waited_for` failed in one run of four: the connector said that the partition
"no longer has offset -1001".

**Found by.** That test.

**Cause.** That number is the library's for no offset. By our reading, a request for the partition's start gave it, with no error, when its connection broke.

**Fix.** Such an answer is asked for again.

**Test.** `tests/connectors/test_topics.py`.
