# `connect` outlived its timeout

**How it showed.** With a paused gateway, a timeout of 0.2 s took 2 s, and with a slow one as long as that liked.

**Found by.** The review of `4293658`.

**Cause.** The gateway was asked on the loop's executor, for which the loop waits as it closes.

**Fix.** It is asked on a thread for which nothing waits. A gateway that trickles makes way for the next after 8 s.

**Test.** `test_connect_does_not_wait_for_a_gateway_that_trickles` in `tests/client/test_hanging.py`.
