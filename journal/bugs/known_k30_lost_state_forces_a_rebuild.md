# Losing a connector's disk cost the whole graph

**Found by.** The review of the known bugs.

**How it showed.** On another machine, a connector of a trimmed topic asked for an empty cluster.

**Cause.** Each key's edges were only in its SQLite file.

**Fix.** Each batch's changes go to a compacted topic before the batch is bookmarked, with their offsets and old values. So the copy fits the bookmark on either side of a crash. It is checked by the bookmark's sum, as the file is.
An earlier release's file is copied whole at the first start.

**Test.** The last three in `tests/connectors/test_debezium_keys.py`. Also `test_debeziums_edges_go_on_from_another_machine_though_the_topic_is_trimmed` in `tests/connectors/test_kafka.py`, and `WiderHistory`, in which no lost disk may stop it.

**Cost.** A record in Kafka for each changed key, and a read of the bookmark for each batch. It needs the right to make that topic, and only warns without it.
A zombie that is paused between that read and its write can put old edges in the copy. Until those keys change again, a lost disk then stops the connector as before.

**Options.** The registry holds too little, and [the engine's memory](../debezium-by-key.md) costs too much. Kafka's transactions would fence that zombie, but the tests' broker mishandles aborts, so they could not be tested.
