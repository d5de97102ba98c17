# `status` forgot why a lost snapshot could not be replaced

**How it showed.** `tests/e2e/test_storage_outages.py` failed in CI. With the snapshot gone from the bucket and uploads refused, `status` was unhealthy, but named the refusal only for moments.

**Cause.** With nothing written since the snapshot, each turn found nothing to save, and so forgot the last failure. The next try to replace the snapshot came up to 30 s later.

**Fix.** The failure is forgotten only once the snapshot has its copies again. The test is unchanged.
