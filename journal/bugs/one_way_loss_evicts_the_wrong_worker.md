# Loss on the way to a worker got nobody replaced, or the wrong one

**How it showed.** With 40% of the large packets from its peers to one worker lost, rows were stale for a third of the time. In one run nobody
was replaced in 40 s, and in the next a sound peer was. Behind a policer of 20 KB/s, nobody was.

**Found by.** Trying variants of [the loss of large packets](worker_that_loses_large_packets_is_not_replaced.md).

**Cause.** The machine to blame is the one with many bad links, but only a sender's kernel counts loss. And on crowded cores acknowledgements
come late, so sound links repeated segments too, and counted as lossy.

**Fix.** A worker that loses what it sends tells the receiver, which counts that link too. Between workers, a repeat does not count if the
receiver says that it had the segment already.

**Test.** `test_a_worker_is_told_of_losses_that_only_its_peers_can_count` in `tests/node/worker/stragglers/test_watch.py`, and
`test_segments_that_were_resent_only_because_the_peer_was_busy_were_not_lost` in `test_diagnosis.py` beside it.

**Cost.** Up to five small messages a second from a worker that has lossy links, while its replica lags.
