# A new Kafka group removed vertices again, with their newer edges

**How it showed.** A topic of Debezium's was followed as vertices, with `on_delete = "remove_vertex"`. A row was deleted and inserted again, and its vertex then gained three edges.
The connector was given a new `group.id`. It read the topic from its start, and the vertex lost all three, with no error.

**Found by.** A tester of the clients and connectors.

**Cause.** [Claims](connector_with_a_new_name_doubles_its_edges.md) were taken only for edges, since features may be set twice. But such a delete removes edges too.

**Fix.** That entry takes a claim as one of edges does. So a new group must begin where the old one stopped, or be given `apply_again`. A new slot brings no old deletes, and needs none.

**Test.** `test_another_group_may_set_features_again_but_removes_no_vertex_again` in `tests/connectors/test_kafka.py`.

**Cost.** One name for each partition of such a topic. A new group is refused even if the topic has no deletes. Without `on_delete`, it may still read the features again.

## Closed by a new design

[Naming a stream by its topic](../kafka-streams-by-topic.md) replaced the fix above, with its settings and most of its tests.
A new group goes on from the same bookmark, and Debezium cannot remove vertices. `tests/connectors/test_kafka.py` tests it.
