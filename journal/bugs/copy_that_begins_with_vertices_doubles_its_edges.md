# A copy that begins with many vertices doubled its edges

**Found by** the tester of the clients and connectors.

**How it showed.** A file had 1,000 vertices and then their edges. An earlier copy, a conversion to Parquet, and the Parquet file under another codec were each applied again, with status 0.

**Cause.** Files of only vertices may be meant again, so two checks of copies leave them out. Both judged that by the first 1,000 rows.

**Fix.** They read on until they find an edge, or the file ends. [A later fix](daily_file_with_the_same_vertices_is_taken_for_a_copy.md) also compares that edge.

**Test.** `test_a_copy_is_known_though_its_edges_follow_many_vertices` in `tests/connectors/test_ingest_once.py`.

**Cost.** The vertices before the first edge are read once more: in a Parquet file that has a column `dst`, and in a new file that begins as an ingested one does. That was not timed.
Such a Parquet file that an earlier release ingested is known only by its bytes, until the same command is run on it again.

**Options.** Deciding by the columns alone would refuse today's table of vertices, if it has an empty `dst` and begins with all of yesterday's.
