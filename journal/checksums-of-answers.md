# Checksums of answers

**The problem.** Without TLS, [a damaged row was believed](bugs/damaged_answer_to_a_read_is_believed.md). So would be the right row of a damaged id, or a damaged position or mark.

**The design.** An answer's header grew from 32 bytes to 48, for two XXH64 checksums.

- One is of the body. Its seed is the checksum of the request as the server received it, whose seed is that of the greeting. So requests carry nothing new, and one comparison covers the ids, the rows and the replica that was asked for.
- The other is of the header. With a single checksum, a client would first wait for a damaged length, while the server's statuses kept the connection alive. For the same reason a question gives its length twice.

Each hop has its own, since a relay merges and splits answers. They are computed with TLS too, which keeps one path.

**Which hash.** The read threads have no interpreter lock, and clients need not have Numba. So it must be simple enough to write as a kernel, and be in a library for Python.
These are ns for each id, for all three checksums of a read, on one core of a shared Xeon. Each is the least of nine runs, whose worst was up to 21% more.

| width | ids in a read | server, XXH64 kernel | client, XXH64 | client, zlib's CRC-32 | client, XXH3 |
|---|---|---|---|---|---|
| 16 | 1 | 44 | 413 | 819 | 276 |
| 16 | 25 | 8.8 | 26 | 77 | 20 |
| 16 | 1,000 | 7.3 | 7.8 | 31 | 2.1 |
| 128 | 1 | 83 | 426 | 1,156 | 371 |
| 128 | 25 | 53 | 74 | 170 | 22 |
| 128 | 1,000 | 49 | 52 | 169 | 12 |

The kernel takes 10 GB/s, as the C library does. XXH3 is four times as quick on large answers, but has several code paths and needs vectors: XXH64 took 55 lines. Try it if wide reads become the bottleneck.

**In a whole read.** One client read 1,000 ids at a time from a copy of 20,000 vertices and 100,000 edges on one core. These are ns of CPU time for each id, in two alternating runs on a crowded machine, whose noise is as large as the cost.

| width | worker, 0.9.0 | worker, now | client, 0.9.0 | client, now |
|---|---|---|---|---|
| 16 | 105, 130 | 110, 120 | 421, 518 | 396, 446 |
| 128 | 965, 1,025 | 1,070, 1,025 | 863, 892 | 968, 892 |

By the first table, the checksums are about 6% of a worker's time for a read at width 16, and 5% at width 128.
