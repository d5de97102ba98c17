# A folder marker, or a key with a newline, ended a worker

**How it showed.** An empty object named `BLOB/` raised `ValueError` at each start. An access key that ended in a newline raised a Rust panic.

**Found by.** The review of `7adf3aaf`.

**Cause.** Every listed name was taken for an offset, and only the library's own errors became `StorageError`.

**Fix.** New blobs are fetched with no listing. For older ones, names that are no numbers are passed over. Whatever the library raises becomes a `StorageError`.

**Test.** `tests/snapshots/stores/test_bucket_faults.py`.

**Cost.** None.
