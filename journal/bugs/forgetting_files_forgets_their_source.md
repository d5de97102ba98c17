# Forgetting idle files let a connector double their edges

**How it showed.** `writers forget --idle-hours 720` is routine upkeep. Once it had taken the last file's writer, the cluster no longer listed `files` as a source of edges, so a new slot or topic with the same rows was admitted.
The same held for a source of an earlier release whose writers were forgotten.

**Found by.** Reading where the list of sources comes from.

**Cause.** Those sources had no record of their own, and were inferred from their writers.

**Fix.** `writers forget` first gives every listed source a record, such as `source/files`. If there is no room for a name, it does so afterwards. A source now goes only when its record is forgotten by name.
Having `ingest` make the record would have missed the files of earlier releases.

**Test.** `test_a_source_of_edges_is_forgotten_only_by_its_own_name` in `tests/node/sequencer/test_limits.py`.

**Cost.** One name for each such source. In a cluster with no room for a name, a command that is killed between its two steps still loses the source.
