# A Kafka partition without a leader stalled a member's others

**How it showed.** While one partition had no leader, a connector applied nothing of another, which had one. No record was lost.

**Found by.** Reading the code. The test then showed it.

**Cause.** One thread serves all of a member's partitions. To check that the topic is the same, it asks a partition's leader as it opens that, and before each batch. It waited for the answer without limit.

**Fix.** While it waits, it watches the topics' metadata. Once one of its partitions has had no leader for 5 s, it goes back to its bookmarks, and joins the group again without opening that one.
When the leader is back, it joins once more.

**Test.** `test_a_partition_without_a_leader_holds_up_no_other` in `tests/connectors/test_kafka.py`. A proxy alters the metadata of the only broker. No real election has been tried.

**Cost.** Up to two rebalances for each such outage, after which a partition may have to be [read again](large_partition_stalls_a_connector.md). The others still wait if they need that partition's
records, as in a backfill, or if the metadata names a leader that does not answer.
