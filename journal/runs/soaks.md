# Soaks

Every hour of `graphtide-lab soak` up to `7adf3aaf`, the last commit of 0.1.0, and [two half hours of 0.9.0](#whole-copies). [The manual](../../lab/soak.md) describes the faults and the limits.

The first two sections are about `86ecb11` and earlier, whose rated load was 200,000 updates a second. The threaded worker has had [four runs](#the-threaded-worker). None gave a wrong answer, and none met every condition.

## The result

**At half the rated load the hour holds. At the whole of it, it has failed three times of three,** always on
freshness and never on an answer.

`graphtide-lab soak --rate 100k --seed 3436765866` at `a2331df`, once, on 16 of the 32 cores of a virtual Xeon
machine. A second soak had the other cores, and the same disk. There were 360M updates, and 60 faults: 25 pauses,
14 kills, 10 wipes and 11 rewinds. [Here is each minute](../../benchmarks/results/soak/100k.csv).

| | found | limit |
|---|---|---|
| wrong rows | 0 of 1.14M live, and 0 of 3.39M at the end, which covers every vertex | 0 |
| unmarked stale rows, positions going backwards, failed audits | 0 | 0 |
| memory, nearest to its limit (`worker-5`) | from 1,593 to 1,770 MiB | 1,993 |
| disk, likewise (`log-0`) | from 1,279 to 1,334 MiB | 1,606 |
| descriptors; threads, likewise | from 75 to 75; from 18 to 20 | 90; 28 |
| minutes that ended before `status` had been healthy again | 0; it took 14 s at most | 0 |
| median send-to-visible | from 0.65 to 0.64 s | 0.25 s more |
| last stale read after a fault | 10.4 s at worst | 30 s |

![Memory, disk, lag and recovery in each minute](soak.png)

- **A worker's memory takes one step, and then grows more slowly than the graph.** `worker-0` had 1,429 MiB in the first minute and
  1,662 in the tenth, after [its first recoveries](../memory-over-hours.md). It ended at 1,756: 6% more,
  for 15% more vertices. The highest peak of any worker was 1,805 MiB. Plan for 2 GiB, not for what a short run shows.
- After a worker's restart, all was fresh again in 7.5 to 10.4 s. The worst is just over the 10 s that
  [a single fault](one-machine.md#required-and-measured) is allowed.
- 1,684 writes were refused, and sent again. No writer waited over 3.2 s for an acknowledgement.
- Checking and judging took another five minutes.

## Every hour that we have run

All had that seed, that machine and the same limits. All answers were right, and memory and disk met the rule.
In the last two, `status` looked again for 0.2 s before it called a copy of the log missing, so it could say healthy a little sooner.

| updates/s | commit | on the other 16 cores | median lag, first and last quarter | faults with a stale read over 30 s later; worst | peak MiB | holds |
|---|---|---|---|---|---|---|
| [200k](../../benchmarks/results/soak/200k-first.csv) | `936ee0d` | tests and benchmarks | 0.81, **1.26 s** | **9; 57 s** | 1,945 | **no** |
| [200k](../../benchmarks/results/soak/200k-watched.csv), to look for the cause | `4f72af6` | the same | 0.86, 0.86 s | **1; 34 s** | 1,944 | **no** |
| [200k](../../benchmarks/results/soak/200k-latest.csv), after two changes | `a2331df` | the soak below | 1.01, 0.84 s | **2; 38 s** | 1,875 | **no** |
| [100k](../../benchmarks/results/soak/100k.csv) | `a2331df` | the soak above | 0.65, 0.64 s | 0; 10 s | 1,805 | yes |

We ran the first at what we expected to be half the rated load. The [rating](one-machine.md#ten-minutes), from other
runs on an EPYC, then came out at 200,000, so we halved the soak's rate **after** it had failed. The hour at 100,000 is an easier
test, and does not cancel the others. At 200,000 this machine has too little slack: now and then the lag passes
2 s for a while, and rows are marked stale. [It is not the engine's age](../soak.md#the-machine-or-the-engine),
but we have not proved what it is. **Where machines are shared, plan for half the rated load.**

## The threaded worker

`graphtide-lab soak --cores 2 --seed 4094302348` first ran at `32cb6ec`, at 100,000 updates a second. It had half the usual cores, on a machine that was full of other tests.
**It did not hold.** After its 21st fault, `status` was not healthy within two minutes, so it made no more. That led to [a bug](../bugs/node_stops_hearing_other_servers.md), since fixed.

- No row was wrong, of 1.19M live and 2.97M at the end. None was stale and unmarked, and no position went backwards.
- Memory, disks, descriptors and threads met their limits. The worker nearest to its own went from 2,658 to 2,722 MiB.
- After two faults, reads were still stale over 50 s later. During two others, no write was acknowledged for 13 and 15 s. We suspect the other tests, which took cores and
  whose workers shrank these workers' share of the memory, but have not shown it.

The same command ran again at `3266c08`, beside other tests as before. [It made all 60 faults](../../benchmarks/results/soak/threaded.csv), and met every condition but one, so **it did not hold.**

- One minute ended before `status` was healthy. In it, the soak's own copying of a log node's disk took 39 s, on a disk that the other tests shared. The cluster was healthy 10 s after that node came back.
- No row was wrong, of 1.20M live and 2.97M at the end. None was stale and unmarked, and no position went backwards. Nothing grew beyond its limit.
- Reads were fresh again within 17.2 s of each fault. After a worker's restart that took 10 to 17 s.
- While a worker was away, writes were refused for up to 22 s. That fits [the room that it had last reported](../../docs/memory.md) running out, since each worker on a machine
  gets an equal share of its free memory. The soak did not then record why a write was refused. It does now.

At `9fb99d84` it ran beside other tests again, but in a namespace that hid their workers from its own. [It made all 60 faults](../../benchmarks/results/soak/threaded-latest.csv), and missed two conditions, so **it did not hold.**

- No row was wrong, of 1.10M live and 2.97M at the end. None was stale and unmarked, and no position went backwards.
- Reads were fresh again within 20 s of each fault. No wait for an acknowledgement was over 4.3 s, and no write was refused for memory.
- One minute ended 1.7 s before `status` was healthy. In it, the soak kept a log node down for 42 s while it copied that node's disk. The cluster was healthy 14 s later.
- A log node's threads went from 28 to 47, against a limit of 39. Nothing in that namespace reaped killed processes, and the soak counts each as a thread.
  That fits the figures: each restart added one thread for each of the node's processes.
- Memory, disks and descriptors met their limits. The nearest was a worker's memory, from 2,601 to 3,206 MiB against 3,233.

At `821b3bc3` it ran in such a namespace with a reaper, while other tests took the machine's load average to 300 and shared its disk. It made all 60 faults, and missed one condition, so **it did not hold.**

- No row was wrong, of 1.13M live and 2.97M at the end. None was stale and unmarked, and no position went backwards.
- Memory, disks, descriptors and threads met their limits, and `status` became healthy in every minute.
- After four faults, reads were stale or writes refused 31 to 48 s later, against a limit of 30. In the three worst, the cluster had recovered and then stalled again, with no new fault.
  All four came while the machine was busiest. We suspect the shared disk, but have not shown it.

## Whole copies

Two runs of `graphtide-lab soak --shares 2 --workers 1 --replicas 2 --cores 1 --read-rate 20k --faults 30`, on an AMD EPYC whose other cores ran tests. The folders were on a tmpfs, so syncs were free. Both held, with no wrong row, no failed or stale read, and no refused write.

| | `f0b5b5f2`, before the fixes to the log | `f30b7ca1` |
|---|---|---|
| further options | `--scale 0.25 --rate 10k --seed 1917395543` | `--scale 0.5 --rate 20k --seed 3487681917` |
| cores | 4, shared with the load | 4, and 2 for the load |
| rows checked, live and at the end | 40,385 and 238,938 | 35,576 and 388,938 |
| acknowledgement, p99 and longest, ms | 41 and 1,462 | 31 and 1,398 |
| memory nearest to its limit, MiB | a store: from 138 to 195, of 220 | a store: from 130 to 174, of 193 |
| disk nearest to its limit, MiB | from 59 to 64, of 112 | from 82 to 86, of 133 |

**The stores' memory did grow,** within the rule. From the first minute to the last, log-0's went from 122 to 195 MiB in one run, and from 130 to 204 in the other. It rose mostly in steps of 8 MiB, which is a snapshot's part, and ever more seldom. We suspect that glibc keeps such parts for each thread, which would end. Half an hour does not show that it does.

## Half an hour with 0.9.0

**Two whole copies held for half an hour, with a fault every minute.** That was 0.9.0 at a small size, on six cores of an AMD EPYC, with the cluster's folder in memory and no TLS:

```
graphtide-lab soak --shares 2 --scale 0.5 --workers 1 --replicas 2 --cores 1 --rate 20k --read-rate 20k --faults 30 --seed 3487681917
```

| | |
|---|---|
| wrong rows, live and at the end | 0 of 35,576, and 0 of 388,938 |
| failed or stale reads, refused writes, and positions going backwards | 0 |
| longest wait for an acknowledgement | 1.4 s |
| memory, disks, descriptors and threads | within their limits. But the store of the log node that was never restarted grew from 130 to 204 MiB, ever more slowly. Whether that ends is not known |

The full hour has been run only with builds of 0.1.0. No answer was wrong in the eight runs above, but only one met every limit. Each shared its machine and its disk with other work.

- **Where machines are shared, plan for half of what holds on a quiet one.** An early build of 0.1.0 held 200,000 updates a second for ten minutes on the EPYC.
  On the Xeon it failed the soak at that rate three times of three, with stale reads. We halved the soak's rate after the first of those failures.
- **Plan for more memory than a short run shows.** In the hour of 0.1.0 that held, a worker grew by a sixth [during its first recoveries](../memory-over-hours.md), and after that more slowly than the graph.

## Whether a store's growth ends

Three real stores took a snapshot of 28 MB over and over, from a script, with their folders in memory. Every second one was read back. The figures are each store's anonymous memory, in MiB.

| after so many snapshots | 1 | 16 | 128 | 428 | 1,468 |
|---|---|---|---|---|---|
| `5d39f1e6` | 55 to 56 | 76 to 86 | 113 to 141 | 167 to 184 | 191 to 215 |
| with one arena | 54 to 55 | 63 | 78 to 80 | 80 to 86, at 422 | |

So it was still creeping after 1,468, as we suspected: each connection has a thread, and each of glibc's arenas keeps a part or two. A store now has one arena, as a worker does, and keeps only as much as it has had in use at once. Its memory did not change after the 228th snapshot.
No test shows this, since it takes gigabytes of snapshots. The soak does.

## Half an hour with 0.10.0

**Two whole copies held for half an hour, with a fault every minute.** That was `ceeb6d8d` on 12 cores of a Zen 5, with no TLS. The outside check and some tests used the other cores and the same disk.
It is half of the standard graph. For each worker's core, the rate is 71% of the 900,000 that eight held for ten minutes on a Zen 3, which is a slower machine.

```
graphtide-lab soak --shares 4 --workers 1 --replicas 2 --cores 2 --rate 160k --read-rate 160k --faults 30 --seed 1956041482
```

| | |
|---|---|
| wrong rows, live and at the end | 0 of 349,375, and 0 of 1,343,028 |
| failed reads, refused writes, unmarked stale rows, and positions going backwards | 0 |
| reads with a marked row | 3,290, or 0.07%. None came after a fault had ended |
| longest wait for an acknowledgement | 4.1 s. Writes stopped for 3.2 s when a log node returned with an old disk |
| memory, disks, descriptors and threads | within their limits |
| the store that was never restarted, MiB | 131 in the first minute, 139 in the sixth, and 140 in the last |
| that node's sequencer, MiB | 45, then 81 to 83, and 117 for the last ten minutes. Its limit was 126. We did not find the cause of those two steps |
