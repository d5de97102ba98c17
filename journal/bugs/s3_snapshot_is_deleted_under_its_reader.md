# A snapshot in S3 was deleted under its reader

**How it showed.** A download took 17 s, and the other replica saved every 5 s. Ten downloads in a row ended in 404, and the worker came
back only when the writes stopped.

**Found by.** The review of `4293658`.

**Cause.** A save deleted the snapshot before it at once, and a reader asks for four parts at a time. A part that took over 20 s also
failed, however steadily it came. With stores, a download that broke off began again, by when its snapshot was gone.

**Fix.** A worker asks who is fetching before it deletes, and spares what they name. That covers recoveries, resizes and backups. A request
to the bucket now fails after 20 s of silence, and not after 20 s in all. A download from a store goes on from where it broke off, and the
store keeps that copy for 30 s.

**Test.** `tests/snapshots/test_snapshots.py` saves twice in the middle of a download from S3, and once during one from a store, which it
then breaks.

**Cost.** A save to S3 waits 1 s for answers, before and after its upload. A snapshot that was spared stays until the next save.
