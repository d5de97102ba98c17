# `replay` ignored `at` in a partition's folder, so late events leaked

**Found by.** The tester of time and replay.

**How it showed.** An edge in `at=2026-01-10/` was seen by a query of the 5th.

**Cause.** Updates got their folders' columns, and the events' moments were read from the file alone.

**Fix.** Both now get them from `FolderColumns`.

**Test.** `test_a_partitions_folder_may_say_when_its_events_happened`.

**Cost.** None.

**Options.** A refusal was allowed, but the data set has only one reading.
