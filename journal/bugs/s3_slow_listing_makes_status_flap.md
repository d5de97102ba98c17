# Slow listings made `status` flap

**How it showed.** With listings of 4 s, as for a snapshot of 100 GB, `status` was unhealthy 10 times of 30.

**Found by.** The review of `7adf3aaf`.

**Cause.** Each worker listed all of its snapshot every 2 s, and a sighting lasted 8 s from when the listing began. The test of S3's reach listed a whole partition too, and each part had its own delete.

**Fix.** A look reads one byte, which also shows an archived object. Listings run beside the looks, at 50 parts a second on average, and the last verdict stands meanwhile.
The test of reach reads one page. Deletes go 1,000 at a time.

**Test.** `tests/snapshots/stores/test_bucket_faults.py`.

**Cost.** One part that is missing from 50 GB is noticed within two minutes, and not within seconds.
