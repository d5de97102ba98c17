# A kernel cache that others could write was trusted

**How it showed.** By reading: a cache folder that others could write was made private, and Numba then unpickled whatever they had
put there.

**Found by.** The review of `4293658`.

**Cause.** Only the mode was mended.

**Fix.** The cached versions are discarded too. The folder's sticky bit marks that as under way, so a crash in between leaves it
untrusted. A link to the folder is followed only once.

**Test.** `test_kernels_that_others_could_have_written_are_not_kept` in `tests/model/test_compiling.py`.

**Cost.** A volume that is made writable for a group at each start is compiled into again at each start.
