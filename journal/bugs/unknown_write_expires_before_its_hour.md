# The pair of an unknown write expired before its hour

**How it showed.** After 55 idle minutes a write timed out, and 20 minutes later its repeat raised `InvalidInput`. After
an idle hour, a mere failover gave a pair that had expired already.

**Found by.** The review of `4293658`.

**Cause.** The client judged its session by the log's time as last heard, which stands still while the client is idle.
And a session lasted an hour from its last *applied* write, which is always less than an hour from the error.

**Fix.** The client adds the time since it heard the log's clock, and asks again after 15 minutes. It uses a session for
at most 30 minutes after its last write, and the sequencer keeps it for two hours. That leaves the hour, and at least 30
minutes for which the call itself may be cut off from a running log. Sessions that an older checkpoint had dropped stay
forgotten.

**Test.** `test_an_unknown_write_can_be_repeated_for_a_whole_hour` and
`test_a_client_that_was_idle_for_hours_rides_out_a_lost_answer`, in `tests/log/test_repeats.py`.

**Cost.** Up to twice as many sessions are kept, within the same limit. The first write after 15 idle minutes begins
with an enquiry.
