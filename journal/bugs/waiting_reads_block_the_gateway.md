# Eight waiting reads blocked a gateway

**How it showed.** While one worker was paused, eight chunked reads of its vertices got other chunked reads and writes a
503. A request could also take several times its `timeout`.

**Found by.** The review of `4293658`.

**Cause.** A chunked or large request held one of eight places until it was answered, even after its caller had gone.
The waits for the cluster, for a place and for the answer each had the whole timeout.

**Fix.** A read gives its place back once it is decoded. Only its ids then take room, and only if there are over 16,384.
A chunked body needs a place only once it passes 64 KiB. Writes have eight places of their own. A request has one
deadline, and ends when its caller hangs up.

**Test.** `test_reads_that_wait_hold_up_no_other_request`, in `tests/gateway/test_api.py`.

**Cost.** A gateway may hold 16 large bodies instead of 8, and the rows of 4M ids of large reads. The time that a body
takes to arrive now counts against its `timeout`.
