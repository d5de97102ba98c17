# Timing every window

**The problem.** A worker reported only how long its windows took. When the lag rose, that could not tell more work
from a crowded machine or a slow peer.

**The design.** The dataflow has no clock, so it only says when a phase begins (`Worker.on_phase`). At each such
moment the driver reads the wall clock, the time waited for peers, and each thread's CPU time and wait for a core.
The rest between windows is a phase too. A worker that we stopped for 1.2 s was resting just then: it reported a
`rest` of 1.28 s, and its peer 1.22 s of waiting in `route`. Timing only the work would have shown nothing on the
worker that was at fault.

**Reading the kernel's counts.** These are medians for one window of seven phases, on a virtual machine with a load
average of 30 to 50 on 32 cores, in two runs.

| | µs |
|---|---|
| 1 thread, windows back to back | 35; 51 |
| 2, 8 and 24 threads | 55, 171 and 521; 78, 241 and 477 |
| 1 thread, after a rest of 15 ms, so with cold caches | 188; 191 |
| the same, with nothing read from the kernel (one run) | 94 |
| 8 threads, beside a busy Python thread: `os.pread` | 2,912; 674 (mean 1,699) |
| the same, with `pread` called through `ctypes.PyDLL` | 335; 364 (mean 554) |

- `os.pread` gives up the interpreter lock, and a busy read server keeps it for up to 0.5 ms. A call through `PyDLL`
  does not give it up, and reading `schedstat` waits for no disk.
- `schedstat` has CPU time as well, which would save a call. But for a running thread it was up to 0.9 ms behind,
  more than many phases last. So that comes from the thread's CPU clock.
- Steal time costs 101 µs to read, and is counted in steps of 10 ms. It is read at the end of a window, and at most
  every 0.1 s.

**What is kept.** Sending the last 32 windows with each status would cover half a second when they are short. So a
worker keeps totals, the longest window of each of the last five seconds, and the last three slow ones.

**Whose window is shown.** A replica's workers move in step, so a window takes all of them about as long. The page
shows the one with the most time that was not spent waiting for peers.

**What it cannot see.** Waiting for the interpreter lock, or for another thread, is neither running nor waiting for a
core. It shows only as time that the other figures do not explain.
