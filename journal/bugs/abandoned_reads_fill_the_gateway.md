# Reads whose callers had hung up filled a gateway

**How it showed.** Ten callers at a time asked for 10,000 rows that had to wait, and hung up. After 2,000 of them the gateway had grown by 658 MiB, while
`graphtide_gateway_reads` said 0. Reads that did not have to wait added 23 MiB. No bound on connections or on large reads applied.

**Found by.** A tester of the clients and the gateway.

**Cause.** The client noticed that a read was cancelled only when rows came, or at its timeout. And `GET /v1/vertices/ID` never noticed a hang-up at all.

**Fix.** A bundle hears when each of its reads is cancelled, and ends with the last. That request is cancelled like the others.

**Test.** `test_nothing_is_kept_of_reads_that_were_cancelled_as_they_waited` in `tests/client/test_reader.py`, and
`test_a_look_at_one_vertex_ends_when_its_caller_hangs_up` in `tests/gateway/test_api.py`.

**Cost.** One more callback for each read.
