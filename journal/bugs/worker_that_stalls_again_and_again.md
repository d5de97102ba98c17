# A worker that stalled for 3 s in every 6 was never named or replaced

**How it showed.** With three workers and an idle spare, one worker was stopped for 3 s in every 6. In 90 s, 374 reads failed, 357 were stale and 287 fresh (on a busy machine).

**Cause.** Each stall was shorter than the 4 s after which a spare takes over. The lag recovered between stalls, and a low lag cleared all evidence against the worker.

**Fix.** A new cause, `stalling`, whose evidence is a count and not a lag. A stall is a timer that fires over 1 s late while the process did not run, after it had run freely.
Three within a minute name the worker, if that is twice as many as its witnesses have. It asks for a spare whenever one has made its rows stale.

| choice | why |
|---|---|
| Three stalls, not two | Two would take 9 s and not 15, but an operator's two pauses, or two migrations, would cost a takeover. |
| Only after it had run freely | A worker with 1% of a core also has late timers. It is `starved`, for which a spare must show that it gets more CPU. |
| CPU time of the busiest dataflow thread, not of all | 24 threads use 6 s of CPU in the quarter second before a stall, which would hide it. This is reasoning: we did not run it. |
| A spare that has just stalled declines | With no witness, a machine that freezes as a whole would pass the assignment back and forth. |

We did not try to let the old evidence fade more slowly: that would have changed when every other cause is replaced.

**Afterwards** the spare took over 22 s into the same run, in which the first stall begins at 3 s. 119 reads failed, 69 were stale and 1,577 fresh.
The takeover followed the third stall so closely that none of 33 calls of `status` showed the name. With no spare it stays named.

**Left.** Stalls of under 1 s are not counted. They leave rows fresh, and with one replica they slow its reads.

**Tests.** `tests/node/worker/stragglers/test_stalls.py` and `tests/e2e/test_whole_copies.py`.
