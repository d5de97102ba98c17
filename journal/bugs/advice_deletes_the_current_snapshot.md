# The advice on old objects in S3 had an operator delete the current snapshot

**How it showed.** All three log nodes were moved at once, beside a worker that kept running. `docs/snapshots.md` said that objects older than
that start might be deleted once `status` was healthy. It was healthy, and those objects were the only snapshot.

**Found by.** A tester of [the fix for twins](twins_delete_each_others_snapshots.md).

**Cause.** Only a worker that starts afterwards has to replace its snapshot. One that ran throughout knows that the log is the same.

**Fix.** The advice now goes by position: a snapshot that has a batch was uploaded after that batch was written, whoever has restarted.

**Test.** None: only the document was wrong.

**Cost.** None.
