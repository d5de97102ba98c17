# One process could begin a remade topic while another refused it

**How it showed.** A topic is made again with more partitions. Each partition checked the topic's id only against its own bookmark. So a process that was given only new partitions would apply their records, until it inherited an old one.

**Found by.** Reading the check of the mapping, which had been moved before the group is joined for the same reason.

**Fix.** The id is checked there too, against every partition's bookmark.

**Test.** `test_a_remade_topic_is_refused_by_a_process_that_would_get_only_its_new_partition` in `tests/connectors/test_kafka.py`.

**Cost.** None: those bookmarks were read already.
