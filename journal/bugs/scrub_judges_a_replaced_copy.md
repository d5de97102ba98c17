# The scrub judges a new copy by the file that it replaced

**How it showed.** A sound copy of a snapshot stops counting until the next scrub. If the old file was damaged, the new one is deleted, and has to be sent again.

**Found by.** Reading the code for the cause of [a miscount that a test saw once](../tests-that-fail-now-and-then.md). That message was lost, so we cannot say that this was it.

**Cause.** Two stores may each send a lost copy. If the second arrives after the scrub's last read of the first, `Folder.find_damage` records or reports what it found in a file that is gone.

**Fix.** The finding is dropped unless the file is still the one that was read.

**Test.** `tests/snapshots/stores/test_scrub_races.py`.

**Cost.** One `stat` for each copy that is scrubbed.
