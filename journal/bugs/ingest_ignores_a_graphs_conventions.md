# `ingest` applied a graph that was saved for another model

**How it showed.** Files that `save_graph` had written as undirected were ingested into a cluster with a directed model. The embeddings were off from PyG's by 0.84. `up --graph` refused the same files.

**Found by.** A tester of the clients and connectors.

**Cause.** `ingest` never read what a file records about itself.

**Fix.** It makes the check that `--graph` makes, before any row is sent. A table's digest is left out, since its rows may be set again.

**Test.** `test_a_graph_that_was_saved_for_another_model_is_refused` in `tests/connectors/test_files.py`.

**Cost.** A few new edges that were saved by themselves may have been taken for directed. They must now be saved with the model's `direction`.
