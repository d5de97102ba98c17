# A busy client's unknown write could not be repeated

**How it showed.** After 11,000 other writes, which took a second, repeating the pair of an `OutcomeUnknown` raised
`InvalidInput`. All of a gateway's callers share one client.

**Found by.** The review of `4293658`.

**Cause.** The client went on using the session from which it had handed out a pair, and only a session's last 8,192
writes are remembered.

**Fix.** A pair that was handed out counts as open for ever. So the client [leaves that
session](burst_outruns_the_memory_of_sequences.md) before it could push the pair out.

**Test.** `test_an_unknown_write_can_be_repeated_however_many_follow_it`, in `tests/log/test_repeats.py`.

**Cost.** At most one more session for each 8,192 writes, and only where one of them timed out.
