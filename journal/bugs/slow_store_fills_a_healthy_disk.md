# One slow store filled a healthy log node's disk

**How it showed.** With one store's link at 1 MB/s, another kept ten snapshots of one partition, until its disk was short of room.

**Found by.** The review of `4293658`.

**Cause.** A store swept only between copies, and went on sending a snapshot that had become garbage. The scrubber too kept a deleted file
open, and its room taken.

**Fix.** Sweeping is a task of its own. Sending and scrubbing stop at the next chunk once the file has been deleted.

**Test.** `tests/snapshots/test_snapshots.py` holds a copy at its first chunk until two newer snapshots have been saved and the old ones
swept. It runs against the real registry, and replaces a test that had been given one that never lags.
