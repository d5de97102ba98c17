# Half a second of throttling threw a transfer away

**How it showed.** After 0.4 s of `503 SlowDown`, all 32 parts were moved again, up or down.

**Found by.** The review of `7adf3aaf`.

**Cause.** A request had three quick retries, and one failed request ended the transfer.

**Fix.** Each part is tried again by itself, [for longer as the transfer has more to lose](../snapshots-in-checked-parts.md), up to 10 minutes. Transfers to and from stores use the same code.

**Test.** `tests/snapshots/stores/test_bucket_faults.py`.

**Cost.** A save to a bucket that is away fails after about 10 s, and not at once.
