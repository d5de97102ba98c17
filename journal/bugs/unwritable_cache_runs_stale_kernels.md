# Kernels of an earlier release ran where the cache could not be written

**How it showed.** With a cache folder that could not be made, a kernel was compiled, and a constant that it takes from another file was changed.
The next process ran the kernel with the old constant. If the package's `__pycache__` could not be written either, importing a kernel raised "no locator available".

**Found by.** A tester of the fixes for memory suspected it, and a tester of the models ran it.

**Cause.** Our folder is named for a digest of every file that lends code to a kernel. Where Numba cannot write there, as on a read-only disk or one
without inodes, it silently takes a folder of its own. All versions share that, and Numba compares only the kernel's own file.

**Fix.** Numba no longer chooses. Kernels are kept in the cache, or else in `model/__pycache__`, and in both under the digest, which now covers
every file that has a kernel, and the schema's constants. If neither can be written, the cache is only read, and what it lacks is compiled in memory.

**Test.** `test_no_kernel_of_an_earlier_release_runs_where_the_cache_cannot_be_written`.

**Cost.** Every kernel is compiled once more after the upgrade.
