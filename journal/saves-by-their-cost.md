# Saves by their cost

**The problem.** At full size a save takes about a minute of the dataflow's time, over 194 s, and one was due every 60 s. So one was always running.
Only saves that were due by volume had a bound, of 8 MB/s for each core.

| option | verdict |
|---|---|
| A longer fixed interval for large snapshots | Another guess by size. It is wrong on a slower machine, or with wide features. |
| Time each save's steps, and leave 15 times that between beginnings | Chosen. It replaces the 8 MB/s, which remains only as the guess of a worker that has timed none. |
| Also time the load and a replay, and save when the replay would be much longer | Not needed. A replay does less than the windows did, so it takes under 14 times a save's cost. At full size `route` and `apply` are 19% of a window, which makes about 170 s (projected), and loading took 372 s. |
| Drop the least intervals of 60, 180 and 600 s too | Not tried. They also set the turns and the pace of sending, and that needs a fleet to judge. |

A step's cost is the lesser of its wall time and the process's CPU time, so that a pause does not put the next save off. What recording changes adds to `apply` during a save is not counted.
A worker's first save comes in its usual turn, since it does not know how much it has replayed. A filling log, or too few copies, brings a save at once, as before.

**The lab's store hid all of this.** It answered "not found" for the parts that it had discarded. The worker's scrub took the snapshot for lost after 6 s, and replaced it at once, whatever the interval.
The store now answers with zeros and a sound check.
In 180 s of the large rig at four shares, the worker then saved twice, a minute apart, for 1.04 and 0.82 s of its time. **The full size has not been run since.** There 6.7% is a projection.

## Less of a save on one thread

The timeline of [the run at full size](runs/where-the-time-goes-at-full-size.md) has 32.5 s of steps. Of that, 12.5 s lay between shared kernels, and 5 s in one gap: from checking a piece's vertices to reading their features.
A step had three pieces of 65,536 vertices, each with five small shared kernels. Packing lists took 10.6 s, in which half of the threads were done at 60% of the time.

These are medians of nine saves by turns, with their ranges. They had 12 shares and four threads, with steps of three pieces. The machine had a load of 90 on 32 cores, so the ranges overlap.

| | vertices, s | lists, s | CPU, s |
|---|---|---|---|
| before | 0.196 (0.162 to 0.236) | 0.635 (0.472 to 0.764) | 2.14 |
| one survey for a step, and a thread for each piece | 0.189 (0.155 to 0.262) | 0.603 (0.490 to 0.767) | 1.96 |
| and 16 stretches for each thread, from 4 | 0.176 (0.157 to 0.209) | 0.535 (0.447 to 0.566) | 1.87 |

An earlier round, at a load of 200, gave 0.217, 0.216 and 0.201 for vertices, and 0.650, 0.627 and 0.651 for lists.

- **Packing numbers and choosing vertices in kernels gained nothing by itself:** 0.11 s on one thread, before and after. We had taken NumPy's passes for the cost. It does make fewer calls, which matters once threads share the interpreter.
- **A thread for each piece shows no gain on four threads,** and gives the same pieces, byte for byte. It is meant for 21, where it shortens the path on one thread, and that is not measured.
- **Smaller stretches** raise the busy share of 21 threads from 80% to 96%, counted in cells. The snapshot grows by 0.02%.

**Audits are unchanged.** They took 7.3 s in the same 285 windows, or 120 ms each. The largest parts outside kernels are the digest's tasks (30 ms) and picking the stripe from its band (15 ms).
