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
