# Without TLS, a row that is damaged on its way is believed (open)

**Found by.** The review of the promises, as L30.

**How it shows.** A proxy between a read server and a client changed one bit of a row, as a fault that TCP's checksum misses would. The client returned 122,944 for 123,456, with no mark.
The contract names three assumptions, and a network that damages nothing is not among them.

**Cause.** The frames of reads have no checksums, whatever their size. [The path of a write has them](cut_damaged_on_its_way_is_acknowledged.md).

**Fix.** None without TLS, and none was tried. [TLS](../../docs/security.md) authenticates every byte.
A checksum would have to cover requests too, since a damaged id gets another vertex's row. That is a new format of reads for clients, relays and workers, and it adds work to every read.

**Test.** `test_a_row_that_was_damaged_on_its_way_is_not_returned`, in `tests/client/test_reader.py`, is expected to fail. It has a real read server and a client in one process. This was not run on a cluster.
