# A worker that lacked a kernel kept dying while its cache's disk was full

**How it showed.** The disk of `~/.cache/graphtide` was filled, two kernels were removed, and the workers were restarted. Each exited every ten seconds, with "No space left on device".

**Found by.** A tester of the fixes for memory.

**Cause.** Numba raises if it cannot save a kernel that it has compiled. It also saves the index before the code, so the index could be left naming a file of older code.

**Fix.** A kernel that cannot be saved is used all the same, and its index is deleted. Kernels with a fixed signature had been saved before any of our code could
see to that, and so without the lock too. They now go the same way.

**Test.** `test_a_kernel_runs_though_the_disk_is_full_and_no_index_names_its_code`.

**Cost.** While the disk is full, the kernels that it lacks are compiled twice at each start, and the worker keeps the compiler's memory.
