# A file of repeat purchases was refused

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** With `keep`, today's edges without a time were refused because edges of 2020 had been loaded. Without it, repeats were refused though only vertices had been loaded.

**Cause.** The lookup takes any stored copy for one that the load gave.

**Fix.** A loaded file's edges have times, so edges without one are looked up only beside a connector.

**Test.** `test_edges_without_times_are_not_those_that_were_loaded` in `tests/connectors/test_ingest_once.py`.

**Still open.** Without `keep`, a file that has almost only repeats needs a `--writer`, since the graph does not keep where an edge came from. `test_repeats_of_what_ingest_wrote_are_applied` is expected to fail.
