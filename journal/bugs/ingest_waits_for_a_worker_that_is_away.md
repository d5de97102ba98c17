# Ingest wrote nothing while a worker was away

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** In a loaded cluster with its only worker paused, a file of two new edges was not ingested in 75 s. A client's write was saved.

**Cause.** The lookup of a file's first edges waited without limit.

**Fix.** A command tries it until one lookup times out. It then applies its files with a warning, as writes must go on.

**Test.** `test_files_are_ingested_while_the_workers_are_away` in `tests/connectors/test_ingest_once.py`.

**Cost.** In such an outage, rows that the graph has are known only by how their files begin.
