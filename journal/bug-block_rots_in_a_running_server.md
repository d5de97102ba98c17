# A block that rotted in a running server left `healthy` true

**How it showed.** A byte was changed in a stream's block. The server went on counting its records,
so the log had two copies and showed three until that server's next start.

**Found by.** The review of `4293658`.

**Cause.** The server verifies records only as it starts, or when they are read.

**Fix.** Its parent hashes each block's bytes within about 0.2 s of their being written, and reads
all blocks again from the disk at 8 MiB/s. A block that has changed makes the copy suspect, and it
is replaced. Bytes that go wrong before they are first hashed are still found only at the next
start, or when they are read.

**Test.** `tests/log/nats/test_rot.py`.

**Cost.** Each log node reads what it stores once more from memory, and up to 8 MiB/s from its disk.

**Still open.** That first 0.2 s, and the Raft log's own files. The other two copies are unharmed. Checking the server's own checksums
would close it, and needs HighwayHash. `test_a_block_that_rots_before_it_is_first_hashed_is_found` is expected to fail.
