# A slot doubled the edges that `up --graph` had loaded

**How it showed.** A graph was exported from some tables and loaded. A connector for the same tables then copied them on top of it.

**Found by.** The review of `7adf3aaf`, by reading.

**Cause.** Claims knew only of other slots. Nothing in a Parquet file says which table it came from.

**Fix.** A new source of edges must [name the loaded graph](../naming-the-other-sources.md), and the files that were ingested.

**Test.** `test_a_slot_must_name_the_loaded_graph_and_ingested_files` in `tests/connectors/postgres/test_slots.py`.

**Cost.** One line in the mapping, if the graph has other rows.
