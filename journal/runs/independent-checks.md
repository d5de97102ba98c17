# What the independent checks found

These are from the pages of `checks/independent` and `checks/typed`, as they stood when those were [merged into the lab](../one-lab.md).

## `checks/independent`

### The last two passes

Both ran on one machine of 32 cores, shared with other work, at load averages of 10 to 135. Several clusters shared 7 to 10 cores.
**Neither found a wrong row, a lost or repeated batch, a position that fell, or an old row that was not marked.**

| | at `1a6df3f` | at `07497f3` |
|---|---|---|
| scenarios, each run to its end once | `tls`, `storm-grid`, `crowd`, `crowd-relays`, `log-links`, `grid-links` | all but `quick` and `no-room` |
| faults | 72 | 214 |
| acknowledged batches, and their updates | 74,764, and 19M | 231,802, and 50M |
| repeats of a saved batch, and `OutcomeUnknown` | 5,078, and 25,116 | 12,480, and 86,977 |
| rows checked, and those marked stale | 34M, and 1.2M | 76M, and 2.1M |
| dumps, and reads refused for overload | 82, and 56,650 | 200, and 73,885 |
| most split vertices at once | 5 | 6 |
| largest error, as a share of the tolerance | 0.21 | 0.22 |
| oldest unmarked row | 1.96 s | 1.97 s |

`quick` then passed twice at `eb6ae1c`, and each time all 15 corruptions were caught.
`quick` and `log-links` then passed at `4dfd8ce`, with 20 faults and 14M rows. There, a fault of one log node's links cost at most 2.1 s.
They passed again at `790ef46`, with 20 faults and 19M rows, and there such a fault cost at most 1.0 s.
In the second pass's storms, `status` was asked during
20 faults of `storm-grid`, `storm-tls`, `storm-wide` and `grid-links`, and in 11 it found workers in the middle of a layer.

| finding | now |
|---|---|
| With relays, a child that was forked just after `connect` could hang in `close`. It had inherited the lock of an import. | Fixed in `0819a9d`. Side by side, `early_fork` had 2 hangs in 200 before, and none in 400 after. |
| A worker crashed once as it started, with a `RecursionError`, and restarted. Numba looks at `numpy.ma` in a kernel's first call, and NumPy's lazy import of that is not safe between threads. | Fixed: it is imported before any thread starts. |
| 20% of loss both ways, at the leader of the order stream, once stopped writes for 4.3 s, where the guarantees said under 4 s. A delay once cost 3.7 s. | The load average was about 90. The other 22 faults of a log node's links in those two passes cost at most 1.5 s. Two waits in the election [have been removed](../a-slow-log-node.md#three-waits-in-one-election) since. |

Three more runs of the first pass did not end. `storm-grid` was never healthy while it shared 7 cores with three other clusters, and was run
again with fewer. `storm-tls` was stopped to begin the second pass. `worker-links` stopped after 15 faults, at one that harmed an unused link.
That killed a writer in mid-call, and 127 rows differed until its batch was given a free position, with which all were right. Writers now get time to finish.

### Promised, but not checked here

- That a healthy cluster marks no row. That needs a quiet machine: see [the benchmark](../../docs/benchmark.md).
- How long a fault stops writes. The checker prints that, and does not judge it.
- Power losses that drop unsynced writes. A killed process keeps its page cache.
- Models other than GraphSAGE, export, the HTTP API, `ingest`, the connectors, Feast, S3 and Ray.
- Moved clocks, damaged or slow disks, grids of more than 18 workers, and hundreds of clients. Neither pass ran `no-room`.
- The bounds in [What can grow](../../docs/limits.md), other than those on lag, memory and disk.

## `checks/typed`

### What was found

A run has eight virtual machines: three log nodes, four with six workers each, and the clients. One replica has 17 workers, and seven stand by.
The load is about 4,000 checked updates a second on 4,200 vertices, and up to 40,000 more that are not checked. Rushes of 20,000 edges split hubs.

Its 11 faults come about 30 s apart:

- a workers' machine loses power, is cut off one way, is paused, and is destroyed;
- the leader of the order stream loses power, loses 20% of what it sends, is paused, and hears nothing;
- clocks jump by an hour and by days, two log nodes' disks are nearly filled, and every server loses power.

At `63fd907` all six promises held, for 27,886 batches and 672,377 rows. The largest error was 0.012 of the tolerance, and
the judge caught all 19 planted errors. **But workers crashed 18 times,** so that run failed.

| finding | now |
|---|---|
| With types, new vertices could put a NumPy number into a worker's status, which could not be encoded. The worker then exited, most often in a replay. Such crash loops refused writes for about 4 s after three faults, and on one machine kept `up` from restarting a cluster. | Fixed in `92ef34a`. |

**The same run, once at `bc37cde`, passed:** 31,596 batches, 756,210 rows at 805 positions, 37 dumps, no crash, and again 19 of 19 planted errors.
One log node's fault stopped writes for at most 1.1 s. Each fault of a workers' machine left no wholly fresh large read for about 7 s, and the loss of
all power for 13 s. Three times, as a fault ended, some writes were refused because the workers were behind. After the machine
was destroyed, `status` took 32 s to be healthy.

A run on one machine at `c17ffc4` also passed. It had two replicas of workers with two cores, two kills, a pause, a resize, and `down` and `up`.

### Not checked

- Other models: `to_hetero`, R-GCN, GINE, `var` and `std`, and trained weights. Rollouts, relays, TLS, HTTP and `ingest`. Two replicas and resizes on separate machines.
- Old or damaged disks, a destroyed log node, and a disk with no room at all.
- A graph of the benchmark's size, the rated load, and that a healthy cluster marks no row.
- The checked edges draw their attributes from 252 values. Only the edges that add load have arbitrary ones.
