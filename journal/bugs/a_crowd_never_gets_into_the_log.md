# Thousands of processes that started together never got into the log

**How it showed.** 940 workers, stores and loaders started at once, with TLS. After 145 s only 30 stores had registered. Each log node's proxy had a whole core busy, and 4,096 callers in its queue.

**Found by.** A rehearsal with 940 workers on real machines.

**Cause.** Every caller meets a proxy first, which gets through some hundreds of handshakes a second. A caller gave up after 2 s, and called again 0.25 s later. So the proxy only ever shook hands with callers that had left.

**Fix.** After a timeout a caller waits 8 s, and then 32. A longer pause between calls would also have thinned the crowd, but would make every client slow to find a log node that has come back.
Only a machine that has taken the TCP connection gets that patience, for the same reason.

**Test.** `test_a_caller_comes_to_outwait_a_server_that_is_always_late`. It has one caller and a late server, and no crowd.

**Cost.** If a log node hangs, and is then cut off or destroyed, a client may take 32 s to call its successor. It uses the other two meanwhile.
