# `up` failed when its compiler was killed for memory

**How it showed.** "the compiler exited with -9", under a limit of 8 GB that other processes were filling.

**Found by.** The review of 0.4.0.

**Cause.** The compiler chose its number of processes by the memory that was free at its start, which is before `up`'s loaders take theirs. It is the kernel's first choice to kill, and its death was final.

**Fix.** It looks at the free memory after each kernel. Below 512 MiB, or if one of its processes is killed, it ends them all and goes on with half as many.
If the compiler itself is killed, another goes on from the cache with half the cores. Only if one with a single core is killed does `up` fail, and it then names memory as the likely cause.

**Test.** `tests/node/compiler/test_child.py`, and two cases in `test_parallel.py`.

**Cost.** It does not grow again when memory comes back.
