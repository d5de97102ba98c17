# Kernels were shared between processes with different settings of Numba

**How it showed.** Processes with and without `NUMBA_BOUNDSCHECK` or `NUMBA_OPT=0` named the same files in the cache. So each would run whatever the other had compiled.

**Found by.** A tester, as a lead.

**Cause.** The cache's key had the libraries' versions and the processor, but none of the settings that change the code.

**Fix.** Those settings go into the name of the cache's folder.

**Options.** Levels of optimisation from 2 up count as one. The compiler's processes use 2, and a program that calls `export` or `serve` has Numba's default of 3, and must find what they compiled.

**Test.** `test_kernels_are_kept_apart_by_numbas_settings` in `tests/kernels/test_compiling.py`.

**Cost.** A process with such a setting compiles its own kernels.
