# A connector hung on a topic with a long name

**How it showed.** With a name of 240 characters it said that it was following, and applied nothing. Kafka allows 249.

**Found by.** Trying it.

**Cause.** A source's name may have 190 characters. The sequencer does not answer a request with a longer one, and the connector repeated it for ever.

**Fix.** A longer name ends in a hash, as a writer's does.

**Test.** The topic of `test_a_remade_topic_is_refused_by_a_process_that_would_get_only_its_new_partition` has such a name.

**Cost.** A topic that an earlier release began, and whose name has over 183 characters together with its group's, counts as a new source once. It goes on from its bookmarks when it has the `beside` that it asks for.
