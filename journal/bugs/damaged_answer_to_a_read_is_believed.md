# Without TLS, a row that was damaged on its way was believed

**Found by.** The review of the promises, as L30.

**How it shows.** A proxy between a read server and a client changed one bit of a row, as a fault that TCP's checksum misses would. The client returned 122,944 for 123,456, with no mark.
The contract names three assumptions, and a network that damages nothing is not among them.

**Cause.** The frames of reads had no checksums, whatever their size. [The path of a write has them](cut_damaged_on_its_way_is_acknowledged.md).

**Fix.** Format 6 of reads gives each answer [checksums](../checksums-of-answers.md) of its header, its body and the request as it was received. A client or relay that finds one wrong hangs up, and asks again.

**Test.** `tests/client/test_damage.py` flips a bit in each byte of a read, a question and their answers, directly and on both hops of a relay.

**Cost.** About 8 ns an id at width 16, and 50 ns at width 128, on the server and again on the client.
