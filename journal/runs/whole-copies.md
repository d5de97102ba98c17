# Whole copies on real machines

## The questions, written before the runs

One machine cannot hold two copies of 200 shares beside their load, and its links cost nothing.

1. Can the log feed every copy, and can a newcomer catch up, over real links?
2. Is a lost copy unseen, and does a lost log machine hold writes for under 4 s, when a machine falls silent without closing its sockets?

A rehearsal with two copies comes first. It asks whether 200 shares fit a machine with 32 GiB of memory and 32 GiB of disk, with every default, and what rate its 8 cores take.

## The rehearsal

Two copies, log machines of 2 cores and two load machines, all crowded Zen 3s, at `af99629d`. The graph fitted: 21.5 GiB, and a snapshot of 8.7 GB. It was served after 700 s.
At 300,000 updates and 400,000 ids a second, windows took 0.95 s and 74% of reads were fresh. The 10,135 rows of that run were right.

A second run, at 90,000 updates a second, lost a copy and then a log machine, and went very badly. Its answers were not checked. It found that [sequencers depose each other](../bugs/sequencers_depose_each_other.md),
that [a proxy ends](../bugs/proxy_ends_on_a_reset_within_tls.md), and that [a snapshot on a log node stops writes](../bugs/copy_on_a_log_node_stops_writes.md).
The 200 clients were also asked to pause for 80 ms between reads, which is now 40. And a lone loader sent itself the whole graph twice over TLS. It now reads its own rows; we did not time that change by itself.

## The run

Six copies of 8 cores and 32 GiB, and three log machines of 4 cores, all virtual Zen 5s. 200 shares, every default, TLS, real stores and no relays: 200 readers went straight to the copies, and 200 writers shared 25 to 32 clients.
The code was `48a243c8`, and from the sixth row on it had [the fix](../bugs/giant_window_makes_reads_fail.md) of `26ae430a`. The seed was 221213786. The runs followed each other on one cluster, and misses are in bold.

| | seconds | updates/s | ids/s offered | load machines | ack p99, ms | read p99, ms | worst lag, s | reads with no stale row | |
|---|---|---|---|---|---|---|---|---|---|
| `steady` | 40 | 300,000 | 8M | 5 | **2,014** | **4,333** | 4.8 | **72%** | just loaded, with cold caches |
| | 30 | 150,000 | 4M | 5 | 189 | 69 | 2.1 | all | no giant changed |
| | 25 | 300,000 | 4M | 5 | 134 | 59 | 2.1 | all | likewise |
| | 62 | 300,000 | 8M | 8 | **353** | **6,388** | 4.1 | **78%** | all fresh until a giant changed, after 32 s; cut short |
| | 124 | 300,000 | 4M | 6 | **329** | **3,587** | 5.1 | **81%** | likewise, after 34 s |
| | 70 | 150,000 | 4M | 6 | **410** | **783** | 2.9 | **98.5%** | a celebrity changed; four copies were still restarting at first |
| | 22 | 100,000 | 2.67M | 6 | 109 | 62 | 2.1 | all | two celebrities changed |
| | **600** | 100,000 | 2.67M | 4 | 176 | 73 | 2.2 | all | **holds,** with a celebrity's change |
| `flash-sale` | 600 | 100,000 | 2.67M | 4 | **598** | **102** | 3.4 | **99.92%** | |
| `steady`, with faults | 400 | 100,000 | 2.67M | 4 | **1,201** | **178** | 4.6 | all | see below |

One more run was ended after a few seconds, to change its rate. No write was refused in any. All 100,077 checked rows were right, no stale row was unmarked, and no position went backwards.

**Both questions are answered yes. But `steady` held only at a third of the required rates, and `flash-sale` did not hold.**

### Why the rate had to fall

A giant decides it. With warm caches, 300,000 updates and 4M ids a second took 5 of a copy's 8 cores, in windows of 0.3 s. But new features for a vertex of 5M arcs take 8 s of CPU, in a window of about 2 s, and
all six copies have that window at the same moment. At a third of the rates the quicker copies just stay fresh. On the large rig, marks after a celebrity are excused, since it has over 10M arcs there. Here they are not.

The dataflow's threads also waited for a core for half to all of the time that they ran, while 1 to 3 cores were idle. We did not find why. The network's tunnel took 0.8 of a core on each copy.

### Why `flash-sale` missed

- 20,072 reads were marked within one second, when a celebrity happened to change and all six copies went stale.
- We had cut the load to four machines, to stay within our allowance of machines, and they were too few. They had up to 6.7 of 8 cores busy, and sent one write in a hundred 346 ms late. The least crowded saw p99s of 150 and 72 ms. So these two misses say little about the servers.

### The faults

The load was as late in this run. Its slowest write, 4.0 s, came before the first fault. The least crowded load machine saw p99s of 191 and 63 ms over the whole run.

| second | | |
|---|---|---|
| 33 | A copy's machine is destroyed. | No read failed or was stale. The read p99 was up to 570 ms in the next 3 s, and had been as high 10 s before. |
| 112 | Its replacement starts, with an empty disk. | Fresh after **188 s**: 69 to compile and fetch, 68 to restore, 35 to replay and 12 to rebuild. |
| 113 | The log machine that led every stream and had the sequencer is destroyed. | The slowest write took **2.2 s.** No read was marked. |
| 190 | Its replacement starts. | It had every stream after 9 s. |
| 231 | Another worker is killed, so that four are left. | Fresh after 146 s. It had no snapshot on its own disk, and fetched one. We did not establish why; [the cache](../../docs/snapshots.md) wants 19 GB free of these disks' 24. |

### Other times

| | required | measured |
|---|---|---|
| from starting the nodes to serving | 2 minutes | **386 s**: about 120 to check the rows on one thread, 110 to build, 45 to save, and 100 to fetch and restore on the slowest copy |
| a snapshot under load | 10 GB, in a minute | 8.7 to 9.2 GB, in **64 to 80 s,** and once 107. No read was marked for one. |
| a killed worker, from its own disk | 45 s | **66 to 111 s,** for all six at once, with no writes at first. Restoring took 35 to 57 s, replaying 12 to 29, and rebuilding 10 to 17. |
| `dump` | ends | 178 s for 67.5M embeddings and 5.1 GB, with no load, beside `verify` |
| `verify` | ends | **Not finished.** It was at 76% after 221 s, when we gave the machines back. |
| `backup` | ends | **Not run.** |

The first three limits were set for one machine of 32 cores. A copy's machine used 25,500 MiB at most in the two long runs. We did not look at the memory of `dump` or `verify`.

## What we got wrong

- We twice took a short trial with no giant for proof of a rate. At 300,000 updates a second, one changes every few minutes.
- We meant to compare pinned threads with free ones in the third row, but our command pinned none.
