# Two pipes of one `ingest` doubled an undirected list

**Found by** a reader of the changes of 0.8.0, as a lead.

**How it showed.** `ingest <(zcat forth.gz) <(zcat back.gz)` applied each edge twice, with status 0. So did a file and a pipe. Two files were refused.

**Cause.** Files were judged together, and each pipe only by itself.

**Fix.** The command keeps one balance of its files and of the pipes so far. A pipe is judged by itself as before, and also together with that.

**Test.** `test_pipes_and_files_are_judged_together_for_edges_both_ways` in `tests/connectors/test_ingest_once.py`.

**Cost.** The inputs before the refused pipe stay applied. If they have some pairs in both orders themselves, those are doubled, as by a [long stream](known_k12_ingest_doubles_a_loaded_graph.md).

**Options.** Reading all pipes first would hold up a file behind a live stream, and hang on named pipes that one program fills in turn.
