# A relay gave stale rows beside a fresh replica

**How it showed.** A rack with a relay and one replica was cut off, except from clients. Nine in ten of their reads were stale,
though they could reach the fresh replica.

**Found by.** The review of `4293658`.

**Cause.** A row from a relay was final, whatever its mark.

**Fix.** A relay adds a second mark to a stale row if it cannot reach every replica. The client then asks the workers itself, and
holds the stale row for 0.1 s. Rows that are stale everywhere, as in an overload, send nobody to the workers.

**Test.** `test_a_relays_stale_row_is_taken_only_if_no_fresh_one_can_be_had` in `tests/client/test_relays.py`.

**Cost.** Such a read takes up to 0.1 s longer. Older clients take the second mark for the first.
