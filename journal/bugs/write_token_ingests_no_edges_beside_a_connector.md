# A write token could ingest no edges beside a connector

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** Once a topic had been followed, every new file of two or more edges was refused, whatever it held.

**Cause.** That token cannot look edges up, so all were taken to be in doubt.

**Fix.** The refusal is undone, and a warning is left. It would have made every job give a `--writer`, which also turns off the refusal of copied files.

**Test.** `test_a_connectors_rows_are_not_doubled` in `tests/connectors/test_ingest_once.py`.

**Cost.** With a write token, a connector's rows are [doubled](known_k12_ingest_doubles_a_loaded_graph.md), as in 0.6.0.
