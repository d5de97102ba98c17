# A client that stalled while it reconnected never tried again

**How it showed.** After one stall of 2 s, a client could never read from that worker again.

**Found by.** The review of `4293658`.

**Cause.** Its time ran out just as the connection was made. uvloop then closes the socket without saying so, and the client
waited to hear of that.

**Fix.** Each attempt has a protocol of its own, which has no effect once the channel has given up on it. So there is nothing to
wait for.

**Test.** `test_a_client_that_stalls_just_as_it_has_connected_tries_again` in `tests/client/test_hanging.py`, which makes the time
run out at that very moment.
