# An `at_least` of 2^63 hung reads through relays

**How it showed.** That read never returned, and neither did another task's.

**Found by.** The review of `4293658`.

**Cause.** NumPy overflowed on the client's loop, after the read had been taken and before it had a timer.

**Fix.** No position is that large, so every client refuses it with `InvalidInput`.

**Test.** `test_at_least_must_be_a_possible_position` in `tests/pyg/test_serving.py`. All clients share that check.
