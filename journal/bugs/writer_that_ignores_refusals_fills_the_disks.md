# A writer that ignored refusals could fill the disks

**How it showed.** It was [a known limit](../full-disks.md). The log went on storing record batches while it refused every commit.

**Found by.** The review of `4293658`.

**Cause.** A record batch is stored before it is committed, and only commits were admitted.

**Fix.** A proxy stores 4 MiB for each time that the sequencer says the log has room. Beyond that it refuses, and the writer gets `Overloaded`.

**Test.** `test_a_writer_that_ignores_refusals_cannot_fill_the_disks` in `tests/node/proxy/test_appends.py`.

**Cost.** One question to the sequencer for each 2 MiB that a proxy stores. While there is no sequencer, appends soon wait too.
