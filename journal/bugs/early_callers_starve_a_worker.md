# Peers that called too early took the core of the worker that they waited for

**How it showed.** 940 workers took 3.5 minutes to meet. The slowest machine was full all that time, and a profile of a worker there, in a later meeting, showed little but handshakes.

**Found by.** A rehearsal with 940 workers on real machines.

**Cause.** A worker turned a peer away, after the whole handshake, unless it was already meeting for that epoch. The peer called again 50 ms later. One of 940 has 60 peers, and is in no meeting while it restores.

**Fix.** An early caller is kept for 1.2 s, and is admitted the moment that its meeting begins. That is 25 times fewer handshakes, with no added delay.

**Test.** `test_a_peer_that_calls_early_is_kept_and_does_not_call_again`.

**Cost.** A stranger that gets as far as a wrong proof is dropped 1.2 s later.
