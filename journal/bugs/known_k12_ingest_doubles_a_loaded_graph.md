# `ingest` of a file that `--graph` had loaded doubled its edges

**Found by.** It was a known issue. The tester of files reproduced it.

**How it showed.** Each edge was there twice, with status 0.

**Cause.** Only files that `ingest` had applied were remembered.

**Fix.** Each loader records a hash of the first 1,000 rows of each file of edges, in the registry. `ingest` refuses a new input that begins so, unless it has a `--writer`. That covers a backup's own files.
The fingerprint by which a second `up --graph` notices a change now covers whole files, and not only their ends. One that an earlier release recorded still fits.

**Test.** `test_a_file_of_the_loaded_graph_is_not_applied_again` and `test_an_edit_in_the_middle_of_a_large_file_changes_the_fingerprint`.

**Cost.** About 13 bytes of the registry for each file, which any token can read. `up --graph` reads the files once more.

**Options.** Connectors must name all other sources in `beside`. That rule would have stopped every `ingest` into a loaded cluster, which is the ordinary use.
Rows that came from a client or a connector, or were loaded before a backup or by an earlier release, stay open. The graph does not keep where an edge came from, and an equal row may be a second copy.
`test_rows_that_the_graph_got_in_another_way_are_not_doubled` is expected to fail.

## In 0.7.0

**Fix.** A backup's list carries the record of the loaded files, and a restore keeps it. Where a connector would need `beside` for a loaded graph or another connector, `ingest` asks the graph itself.
It looks up 32 of a new input's first edges, and refuses it if nine in ten are there. That holds for any order or part of the rows, and for a graph that an earlier release loaded.
A write token may not look, so beside a connector it [gets only a warning](write_token_ingests_no_edges_beside_a_connector.md).

**Test.** `tests/connectors/test_ingest_once.py`, from `test_nor_is_it_after_a_restore` on, and `test_ingest_and_dump` for types and attributes.

**Cost.** For each new input in such a cluster, 4 questions to the workers if its edges are new, and at most 64. They wait for a fresh copy, [until one times out](ingest_waits_for_a_worker_that_is_away.md). A file of true repeats needs a `--writer`. None of this was timed.

**Options.** A filter of all loaded edges would grow with the graph, and earlier releases made none. Refusing a single known edge would stop the ordinary second view of an item.

**Still open.** With only a write token, the loaded graph's rows are known just by how their files begin. `test_nor_are_they_with_a_write_token` is expected to fail.
A file whose first 1,000 rows are mostly new is not searched further.

## In 0.9.0

[Pipes are now judged with the other inputs](two_pipes_list_each_edge_both_ways.md), and [a copy is known though it begins with vertices](copy_that_begins_with_vertices_doubles_its_edges.md). The rest stays open, for these reasons:

- A file that repeats a client's edges has the same rows as a file of second copies, and the graph is the same before both. The contract says that each such row adds a copy.
- A write token may not learn whether an edge is stored, and a refusal would tell it. Refusing all its files instead [was tried](write_token_ingests_no_edges_beside_a_connector.md), and so was [waiting for the workers](ingest_waits_for_a_worker_that_is_away.md). Both stopped ordinary use.
- The first rows of a long list both ways can be those of a list that has each pair once. Only its end tells, and a live stream has none to wait for.

`test_nor_does_a_write_token_double_them` is expected to fail. It has the case that `test_a_connectors_rows_are_not_doubled` lost in 0.7.0.

## In 0.10.0

**Fix.** [The user says which is meant](../what-ingest-is-told.md). A row adds a copy, whoever added the first, and `--set` leaves exactly one. The graph is no longer sampled, so the token and the workers make no difference. A loaded file is still known by how it begins.
An undirected list that cannot be judged whole is refused before its first edge, unless it has an `op`, `--listed-once` or `--set`.

**Test.** Those of `--set` in `tests/connectors/test_ingest_once.py`, and `tests/connectors/test_listing.py`.
