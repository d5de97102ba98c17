# An undirected list with every edge both ways counted each twice

**How it showed.** The very `edge_index` from which `export` had decided on undirected edges, written as Parquet, was served far off PyG's result.

**Found by.** A review of the release.

**Cause.** The engine sends each stored edge both ways, and the loader stored every row.

**Fix.** `--graph` loads such a list once, and `ingest` refuses it. Both refuse one in which only most pairs come both ways. See [the design](../reading-other-tools-files.md).

**Test.** `tests/cluster/loading/test_reverse_edges.py`, and `test_a_list_with_every_edge_both_ways_is_loaded_once_and_reported`.

**Cost.** JSON lines from a pipe and a client's writes are not checked: there each row is one copy of an edge.
