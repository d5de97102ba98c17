# A block that rotted in a running server left `healthy` true

**How it showed.** A byte was changed in a stream's block. The server went on counting its records,
so the log had two copies and showed three until that server's next start.

**Found by.** The review of `4293658`.

**Cause.** The server verifies records only as it starts, or when they are read.

**Fix.** Its parent reads the streams' blocks, the Raft logs and their snapshots again from the disk, at 8 MiB/s, and checks them against the
server's own checksums. A file that fails makes the copy suspect, and it is replaced. The server cuts back and rewrites files meanwhile, so one is
judged only if it reads the same twice, and may end within a record unless a sound one follows.

Those checksums do not show a lost end, nor cover the lengths of a subject and of headers. So a stream's bytes are also hashed within about 0.2 s of
their being written. That left the two lengths unguarded until then, so they are now compared with the bytes: headers end at their first blank line,
and a record without any has one of six known subjects. Readers have checksums of their own.

**Test.** `tests/log/nats/test_rot.py`, where `test_so_is_a_length_that_no_checksum_covers` changes each such length in turn. Besides, 40 GB were checked without pause beside three servers that were written to, trimmed,
paused and killed for 150 s, and no file was called rotten.

**Cost.** Each log node reads what it stores once more from memory, and up to 8 MiB/s from its disk. The checksums are HighwayHash, compiled by LLVM in 0.13 s
at each start. With them the parent took 0.087 of a core instead of 0.083 at 48 MB/s of writes, 0.073 instead of 0.065 at 380 small batches a second, and 17 to 42 MB more.
