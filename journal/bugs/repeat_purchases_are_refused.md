# A file of repeat purchases was refused

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** With `keep`, today's edges without a time were refused because edges of 2020 had been loaded. Without it, repeats were refused though only vertices had been loaded.

**Cause.** The lookup takes any stored copy for one that the load gave.

**Fix.** A loaded file's edges have times, so edges without one are looked up only beside a connector.

**Test.** `test_edges_without_times_are_not_those_that_were_loaded` in `tests/connectors/test_ingest_once.py`.

**Still open.** Without `keep`, a file that has almost only repeats needs a `--writer`, since the graph does not keep where an edge came from. `test_repeats_of_what_ingest_wrote_are_applied` is expected to fail.

## In 0.8.0

**Fix.** Edges are not looked up if the loaders recorded no file of edges, and no connector has any.

**Test.** `test_repeats_are_applied_if_only_vertices_were_loaded`.

**Options.** Beside loaded edges, a file of repeats can have the same bytes as a part of the loaded list, so it is ambiguous, and `--writer` says which it is.
Hashes of the loaded edges would tell those from what `ingest` wrote, and would serve a write token too. But they grow with the graph, and would let any token test for an edge.

## In 0.9.0

The code is unchanged. Any rule that applies a file of repeats also applies an equal part of the loaded list, and [doubles it](known_k12_ingest_doubles_a_loaded_graph.md).
Only repeats of edges that came later could be told apart, by storing each edge's origin. That would change every snapshot, and was not tried.
`test_repeats_are_applied_if_only_vertices_were_loaded` loads a real graph again, in place of a mock.

## In 0.10.0

**Fix.** The lookup is gone. [A row adds a copy](../what-ingest-is-told.md), unless `--set` is given.

**Test.** `test_repeats_of_what_ingest_wrote_are_applied` passes.
