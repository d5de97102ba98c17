# Workers of many cores on real machines

**The problem.** The threaded worker had run only on one machine. We put it on 16 of 8 cores, to find what would
make Kestrelmart fail. [The records of the runs](runs/many-machines.md#workers-of-many-cores) have the verdicts. Every figure is from one run.

## The hosts decide

The same `steady` load, on three clusters within 90 minutes. The commits differ too, and only the third sends half the bytes.

| | cores that the host stole: mean | layer 2, ms | stale reads | loading, s |
|---|---|---|---|---|
| the first | 0.11 | 165 | 0 | 121 |
| the second | 0.36 | 374 | 980,504 | 169 |
| the third, for 290 s | 0.97 | 599 | 10,862,678 | 229 |

The workers' machines were never more than about half busy. In one run on 8 machines, layer 2 took 0.18 s of a worker's own
time on the quietest host, and 1.3 s on one that lost two cores. A window waits for that one.

| tried | result |
|---|---|
| pinning the dataflow's threads, on half of the workers | No difference. |
| choosing machines by a test of 6 s, in which every thread works and sleeps by turns | Hosts stole 0.01 to 1.8 cores. We kept the 16 best of 30, none above 0.06. Five minutes later half of those lost 1 to 3 cores. |
| half the bytes (`f555c35`) | On the second cluster, 40 s then had no stale read, and layer 2 took 145 ms. The hosts also stole half as much just then. |

`status` did name the starved workers. But on Ray a spare is only free CPUs, so nothing takes over from a straggler.

## The grid against direct exchange

We forced the grid on 16 workers, at three times the updates. It sent 76 MB/s where direct exchange would send about 71,
by its 29 bytes a row. It kept up, in windows of 0.85 s. The direct run before it did not, but one host stalled during it,
so **the comparison of speed is void**, and `MOST_DIRECT` stays at 16. On paper the grid costs a tenth more rows at 125 workers.

That run has about 70% of the rows of a worker of Kestrelmart, and was already marking reads. Layer 2 took
486 ms for 1,208 ms of CPU, so it kept 2.5 of the 8 cores busy.

## Reads

At first p99 was 107 ms, against a limit of 100. A worker asked directly answered in 10 ms at the median, and 17 to 37 at p99.
The rest was gathering, and waiting for a core on the load machines, where a relay waited twice as long as it ran.

- A large worker's thrifty pause now ends at 8 ms, not 25.
- Teams of relays are smaller for large workers. At Kestrelmart a relay then has 40 clients and not 90, so on paper it asks them for 12 ms and not 27.
- The generator is niced.

With these and the fast path of reads, the median fell from 45 ms to between 31 and 46. We did not measure them one by one.

## A cheaper generator

A reader took 0.4 ms for each request, and a third of its machine's time was in the kernel, with no hot spot. So it now sleeps
at least 10 ms at a time, and writers make ten batches at once, eight to a process. On one machine, 16 shares went from 6.1 cores
to 3.9. The delay counts against us: 6 ms at the median. Load machines were 26% of the first cluster's cores, and 31% of the others'.

## What the faults found

After a takeover, workers restore and rebuild at different moments, so one of them looked starved beside its idle peers. Twice a spare
took its assignment, and the recovery began again: 44 and 52 s from the first takeover, against 25. A lack of CPU now has to last five times as long during
a recovery (`52230e5`). That has not been run on real machines.

## What we got wrong

- **We blamed the interpreter lock** for the slow worker's 1.6 busy cores. Quiet hosts kept 3.5 busy with the same code.
- **We believed `top`**, whose first thread showed the whole process's time. The event loop took a third of a core, not all of it.
- **We started a cluster before our build had passed**, and its workers crashed in the compiler. That cost the core-hours of a whole row.
- **We put eight `purge` writers in one process**, and they fell 45 s behind. Each now has its own, which has not been run at this size.
- **Three minutes is too short for a first run.** A worker's first snapshot begins 90 to 270 s after it starts, and takes 50 s.
- **We tried picking machines by a test again**, though [it had failed before](on-real-machines.md#what-we-got-wrong).

## Left

- `celebrity` on 16 machines was about four times too slow before `f555c35`, and was not run again.
- Splitting five vertices of 3.2M edges while running stopped one window for 4.7 s. Loading splits them beforehand.
- `flash-sale` on 32 machines of one core missed three times, each in one stretch of 1 to 7 s. We traced the first to a host. So we did not run 250.
