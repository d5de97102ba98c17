# Changes to vertices without features made a snapshot that could not be read

**How it showed.** Vertices of a type with no features were removed during a routine save. That snapshot replaced the good one. After one kill the worker never started again, and `backup` failed too: "the snapshot is not the image of any such partition". `set_features` on such a type did the same.

**Found by.** The tester of storage.

**Cause.** Their piece of changes holds only their numbers, which may take no bits at all. The reader took more than two numbers for each word for a sign of damage. The bytes were right. Nothing noticed, since pieces of changes were never read back, nor compared with the running checksums.

**Fix.** Three things.

- The reader's bound is the most that a writer puts in a piece. So the snapshots that are already stored open, with nothing lost.
- Whatever makes a piece reads it back with the loader's decoder: names, changes, gathered edges and the summary, in a save, a rollout or a migration.
- A save adds up the checksums of all that its pieces hold, changes included. It compares that with the graph's running checksums as it goes, and just before the summary. Without a summary nothing is committed, and the snapshot before stays. The worker then restarts from that one.

**Test.** `tests/graph/snapshot/test_snapshots.py` has both ops, and bytes that 0.4.0 wrote. `test_saved_states.py` saves and loads random schemas and histories, and fails on the old code. `test_checksums.py` flips bits in pieces of changes, and hides a change from a save.

**Cost.** Only while a save runs: changed edges are decoded twice, and old features are read once more. On a busy machine, applying an update during a save took 280 and 390 ns in two runs, against 340 and 240 before.

**Options and wrong guesses.** Leaving such vertices out of the piece would have mended new snapshots, and left the stored ones shut. A trial restore before each commit would need the graph's memory twice.
