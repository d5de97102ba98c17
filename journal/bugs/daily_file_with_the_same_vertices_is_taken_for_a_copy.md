# A daily file with the same vertices was taken for a copy

**Found by** the tester of the fixes to sources. No release had it.

**How it showed.** Each day's file set the same 10,000 vertices, and then added new edges. A day with fewer edges than the last was refused as an earlier copy.

**Cause.** [A fix](copy_that_begins_with_vertices_doubles_its_edges.md) looked for edges in the whole file, but a bookmark's trail may miss the last seventh. So only vertices were compared.

**Fix.** A file whose first edge comes after 1,000 rows takes a second alias, made from that edge. It can be an earlier copy only of a file with that alias.

**Test.** `test_the_same_vertices_may_come_with_other_edges` in `tests/connectors/test_ingest_once.py`.

**Cost.** Such a file takes one more of the cluster's names, or two if another file has that alias. Each `ingest` of a file reads the rows before its first edge once more, unless it is a table without `dst`. That was not timed.
An original that an earlier release ingested lacks the alias, until the same command is run on it again. So may one with a bad row soon after that edge, until it is mended and ingested. Meanwhile a shorter copy of it is applied, as in 0.8.0.

**Options.** Refusing only if the trail reaches an edge is simpler, but would again double the 150 edges of a copy with 1,000 vertices.
