# The clock moved after "this attempt did nothing"

**How it showed.** `POST /v1/clock` timed out while the sequencers were paused, and got 503. They woke, and edges expired.

**Found by.** The tester of the clients, who also suspected the other two cases below.

**Cause.** The timeout of a request that had been sent was raised as `Unavailable`.

**Fix.** We went through each call that changes state, and each way in which it can end.

| call | ends by | was | is |
|---|---|---|---|
| `advance_clock`, an audit's mark, `writers forget` | a timeout | `Unavailable`, or 503 | `Unconfirmed`, or 504 |
| blocking `advance_clock` | `close` | `CancelledError` | `close` waits for it, as for a write |
| a write over HTTP | the gateway's SIGTERM | a plain 500 | 504, with the writer and sequence |
| a read over HTTP | the same | a plain 500 | 503 |
| a write | a timeout, `close`, a cancellation or a hang-up | `OutcomeUnknown`, or no answer | the same |

`Unconfirmed` is both an `OutcomeUnknown` and an `Unavailable`. The manual of 0.4.0 told programs to repeat `advance_clock` after the second, which is still right.

**Test.** `tests/e2e/test_unknown_outcomes.py`.

**Cost.** A caller of `/v1/clock` must repeat it after 504 too.
