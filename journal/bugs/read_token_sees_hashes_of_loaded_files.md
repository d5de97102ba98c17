# A read token could fetch the hashes of the loaded files

**Found by.** The reader of the manual, from the code. A test on real servers confirmed it.

**How it showed.** A read token could fetch, scan and watch the registry's keys `loaded.*`. They hold a hash of the first 1,000 rows of each loaded file of edges.
For a file of a few rows, a reader could so confirm a guess of its edges.

**Cause.** The proxy had one list of keys for readers and writers, and `ingest` needs these with the write token.

**Fix.** The list depends on the token. A writer still sees the hashes.

**Test.** `test_the_hashes_of_loaded_files_are_only_for_writers`, in `tests/log/nats/test_accounts.py`.

**Cost.** None. No client reads those keys with a read token.
