# A relay that kept up had reads refused

**How it showed.** With a relay that ran for 40 ms in each 200, one read in nine was refused as overloaded, though none waited for
over 0.2 s.

**Found by.** The review of `4293658`.

**Cause.** The relay called itself busy for being late, even when it then caught up. And the client's estimate of its rate began
at 0, and faded while the client was idle.

**Fix.** A relay that is on time with time to spare is not busy. The client measures the rate only over time with ids in flight.
The benchmark now logs why reads failed. Whether this was why reads failed at full size is still not known.

**Test.** `test_a_client_that_is_new_or_was_idle_does_not_take_its_server_for_slow`, and the last line of the test before it, in
`tests/client/test_overload.py`.
