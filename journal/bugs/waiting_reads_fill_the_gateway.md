# Reads that waited could take gigabytes of a gateway

**How it showed.** 1,000 reads of 10,000 ids waited for a position, or for a paused worker. The gateway grew by 0.7 to 1.4 GiB, and by up to 2.3 GiB as they were
answered. Only the bound of 4,096 connections applied, and wider rows take more.

**Found by.** A tester of the clients and the gateway, from an earlier tester's reading.

**Cause.** Reads of up to 16,384 ids [took no room](waiting_reads_block_the_gateway.md), though each holds its rows as it waits.

**Fix.** Those of over 1,152 ids share room for 4M ids, apart from that of the larger ones. 1,500 such reads took 0.4 to 0.7 GiB, and up to 1.1 GiB as they were answered.

**Test.** `test_only_so_many_ids_wait_for_their_rows_and_small_reads_pass_them` and `test_beyond_the_room_reads_wait_without_their_rows` in `tests/gateway/test_many_reads.py`.

**Cost.** While 419 reads of 10,000 ids are under way, another of over 1,152 waits for room. At first, reads that waited for one partition [could take all of it](waiting_reads_take_all_the_room.md).
