# A file for each compiled kernel

**The problem.** Numba's cache misses a change to anything that a kernel takes from another file. So the cache's folder was named by a hash of about 150 source files, from a list kept by hand.
Any edit or rebase then compiled all 117 kernels again: 93 s on a quiet machine, and 138 on a busy one. With nine people changing the engine, that was most of everyone's waiting.
Two checkouts of the same code could not share it either, since Numba's files are placed by the source's path. And a file that was left off the list would have given stale code in silence.

| option | |
|---|---|
| a hash of the modules that a kernel's module imports | Not built. Nearly every kernel imports `cells.py` or `updates.py`, which change often. |
| compiling in several processes | [Built later](compiling-in-parallel.md). It needs the signatures ahead of time, and saves no CPU. |
| **a hash of all that the kernel can reach** | Bytecode, constants, arrays, defaults, closures, enums and the fields of named tuples, through every function that it names. It takes 75 ms for all 117. |

The folder is still named by the release, the libraries' versions and `kernels/*.py`, which changes Numba's lowering in ways that no kernel names. So no user ever runs a kernel of another release, even if the walk missed something.

Numba's index went with it, and so did the lock around saving, and the check that an index and its code agree. Each had been the fix for a bug. A file is now written whole under its final name, and ends in a checksum that covers that name.
