# One call from Python runs a kernel on all threads

## The problem

A window at 64 shares should take about 21 ms on 32 cores, in some 25 parallel steps. `Pool.share` gave each thread a task in Python, and each called the kernel itself.
Each call needs the interpreter lock, to unpack its arguments and again to return, so the threads began one after another. Windows used 5 of 32 cores.

We timed a kernel of 3 µs an item with 52 arrays for arguments, on 20 cores of a busy Zen 5. These are medians of 100 calls.

| items | ideal | a call for each thread | one call |
|---|---|---|---|
| 20, back to back | 3 µs | 499 µs, and 1 thread took part | 21 µs, 20 threads |
| 2,000, back to back | 298 | 2,655, 9 threads | 328, 20 threads |
| 20, after 3 ms of rest | | 797 | 240 (one thread alone, for one item: 110) |
| 2,000, after 3 ms of rest | | 3,344 | 486 |

## Options

Only the last was built. The others were ruled out by reading, or by estimate.

- **Numba's `prange`.** It compiles more slowly, allocates, and has one pool for the process, whose threads we can neither nice, time nor replace. Its barrier waits for every thread, even a starved one.
- **Flatten the arguments in Python,** and hand helpers the kernel's address. That is about 2 µs for each of 60 arrays, or 3 ms a window.
- **A launching kernel for each signature.** It unpacks the same arguments a second time in code, and that code is much of the time to compile.
- **An entrance in the kernel's own wrapper.** Numba dispatches and unpacks as before, once. No second kernel is compiled or cached, and no caller changed. It rests on `PyCallWrapper`, one of Numba's internals.

## What else was decided

- The same helpers run tasks in Python and shared kernels, so a thread's number still names one working space.
- No helper has to join. So there is no barrier inside a kernel, and a starved or forked-away helper holds up nobody unless it has claimed items.
- Helpers look for the next job 1,000 times before they sleep, and yield between looks. That number was not tuned. Their looking counts as CPU time.

## What failed

`while x := intrinsic(...)` and `elif x := intrinsic(...)` fail to compile in Numba 0.68, with "unknown operation" and no location. `carray` needs reference counting, which our kernels lack.
