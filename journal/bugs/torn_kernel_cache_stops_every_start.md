# A torn file in the kernels' cache stopped every later start

**How it showed.** With a few files of the cache emptied, as a power cut soon after compiling leaves them, `serve` raised `EOFError` at every start, until
someone deleted the cache. In a unit test, a file with one changed byte was loaded, and code for integers was run on a float, under an index that was newer than it.

**Found by.** A tester of the fix for [stale kernels](unwritable_cache_runs_stale_kernels.md).

**Cause.** Numba renames its files into place without syncing them, and unpickles whatever it finds. It saves the index before the code,
under the first free number, so a crash between the two can leave the index naming older code.

**Fix.** Each file ends in a checksum, and code is saved with the types that it is for. What does not match is compiled and saved again.

**Test.** `test_a_kernel_whose_file_is_damaged_is_compiled_and_saved_again`, and the test after it, in `tests/model/test_compiling.py`.

**Cost.** Each file is read twice, and every kernel is compiled once more after the upgrade.
