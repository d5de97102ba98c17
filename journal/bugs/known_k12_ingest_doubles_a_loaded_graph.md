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
