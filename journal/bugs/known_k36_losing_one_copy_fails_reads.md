# After a failover, reads waited for a copy that was resting (fixed in part)

**How it showed.** One of two copies was paused. Three reads with a timeout of 0.2 s failed, since the other was two positions behind what their client had seen.

**Found by.** [The check of 0.4.0's promises](../runs/promises-of-0.4.0.md).

**Cause.** A worker rests for twice as long as its last window took, up to 0.27 s, and nothing told it that reads were waiting. The time counts waiting for a core.
In the same scenario on three full cores, windows took 8 ms when they were left alone and 90 on average, so even a light load earned long rests. That run failed no such read, and the first one's record was not kept.
So this is the cause by the code and by a test, and not by that record.

| option | |
|---|---|
| Read only positions that a second copy has too | No read would wait. But every answer would be a window older, and workers keep only one view. |
| End the rest for any read that waits | Each `at_least` would then have windows run back to back. |
| **Chosen:** end it only for a position that was already read from a worker which is now lost, or slow without being overloaded | |

**Fix.** The client or relay then sends the others an *eager* watch, with a flag that requests already had. A resting worker looks for one every 15 ms. Earlier releases ignore the flag.

**Test.** `test_a_copy_does_not_rest_while_reads_wait_for_it_to_reach_a_lost_one`. We then paused one of two copies twice, killed one and stalled one, on three full cores.
Of 21,762 reads none was marked, and none failed at a failover. One with a timeout of 0.5 s failed 4 s after the last recovery, waiting for a position that neither copy had yet.

**What is open.** The contract says that a copy can be lost without a failed read. But the other copy must still finish its window and compute one more, or positions would go backwards. A sharded replica is no quicker, since its other workers go on resting.

We wrote batches of 200,000 edges to two copies, and paused one of them just as a client first saw a new position. After 3 of 10 such pauses, one read with a timeout of 50 ms failed, since the other copy was one position behind.
With a timeout of 0.1 s, and pauses at any moment, none failed after 20.

A client that has seen a position may not be given an earlier one. So only the first option above could end this, and it would make every answer older.
`test_no_read_fails_when_the_copy_that_was_ahead_is_lost`, in `tests/client/test_slices.py`, is expected to fail.

## A planned stop (fixed in 0.10.0)

SIGTERM used to end a worker at once, so a restart in turn cost reads as much as a crash. Now a whole copy halts its feed, and goes on answering until each other serving copy has published all that it had fetched.
It then exits, and its clients move without waiting. See `node/worker/handover.py`.

| option | |
|---|---|
| Flag its answers as leaving, so that clients prefer the others | Not built. It changes the read protocol, and a copy that goes on computing can stay ahead for ever. A client that is idle would not hear it. |
| Ask the others for their status through the log | Not built. A dead copy and a slow one look alike there, and in `down` the log stops too, so each stop would take the whole limit. |
| **Chosen:** halt, and watch the others as a client does | A copy that is gone refuses the connection at once. If all are stopped together, the one that is furthest behind leaves first. |

It waits for at most 2 s, by when its own rows are stale. A worker of a replica that has several still ends at once: not each of them reads the log, so one cannot halt alone.

**Test.** `tests/node/worker/test_handover.py`. Without the change, its read failed with "it is at position 0, and 2 is needed".
