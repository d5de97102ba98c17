# The fault runs and checks up to `4293658`

These runs missed about a hundred bugs that a review then found. [The list of promises](promises-of-0.9.0.md) has the later checks.

The graph in these runs is small, so that every row read can be checked: 1,000 judged vertices, two more
for each batch, and 40,000 that only add load. [Another entry](judging-histories.md) says why.

## On separate machines

Nine virtual machines: three log nodes, four workers, a spare and the clients. They carried two clusters
at once, one with two replicas of two workers and one with a single replica of four, and each fault hit
both. Each took some 70 to 100 batches a second. A power loss dropped whatever had not been synced. Faults
came a few seconds apart, whether or not the last had been recovered from, except that a disk was harmed
only while the log had its copies.

| commit | faults | extra updates in a batch | batches | rows checked | violations |
|---|---|---|---|---|---|
| `1cf5408` | 45 | 500 | 127,114 | 12.9M | 0 |
| `5748e25` | 46 | 2,000 | 88,277 | 11.9M | 0 |
| `45f13a2` | 44 | 1,000 | 67,352 | 9.8M | 0 |
| `b93f3b8` | 106 | 1,000 | 133,473 | 17.6M | 0 |
| `4885533` | 119 | 1,000 | 118,741 | 17.0M | 0 |

The 106 were 27 power losses (6 of all servers at once), 28 cuts (both ways and one way), 12 pauses,
19 clock jumps of 90 s to two days, and 7 empty, 5 old, 5 corrupted and 3 full disks.

The 119 came after the changes to healing, admission and trimming. They were 25 power losses (6 of all
log nodes at once, 5 of all workers), 38 cuts, 10 pauses, 15 clock jumps, and 8 empty, 13 old and 10
corrupted disks. Three of the disk faults hit one cluster only, since the other's log lacked its copies.
After each run `graphtide verify` found nothing.

## On one machine

Earlier runs found [five failures to recover](what-faults-found.md), and a later one a sixth. Between those,
38 seeds at `6cf24ae`, `1b4bffa` and `3fa794b` had 570 faults, 433,567 batches and 49M rows, and no
violation. The machine was shared with other work, and at times badly overloaded.

| fault | count | longest gap between acknowledgements: median, worst | whole again after its end: median, worst |
|---|---|---|---|
| a worker, one replica | 84 | 0.1 s, 2.0 s | 1.3 s, 5.0 s |
| a worker, two replicas | 57 | 0.1 s, 0.2 s | 1.8 s, 4.4 s |
| a log node or one of its processes, killed or paused | 102 | 0.4 s, 1.7 s | 1.3 s, 6.4 s |
| a log node's links | 84 | 0.8 s, 7.8 s | 3.6 s, 10.2 s |
| a leader marooned | 38 | 1.0 s, 2.4 s | 6.0 s, 8.7 s |
| a log node's disk | 167 | 0.3 s, 3.0 s | 4.4 s, 8.1 s |
| everything, down for 0.5 to 12 s | 38 | 8.9 s, 17.6 s | 4.1 s, 6.1 s |

With two replicas, no worker's fault made a row stale. In 30 of the 57, some reads ran out of time. In the
three runs that we looked into, all such reads had allowed only 0.3 s, which a read of one's own write can exceed.

Eight more seeds at `633f780`, six of them with snapshots only every 30 s, had 100 faults and no violation.
Of three at `8c69896`, one found the sixth failure. After its fix, that seed and one more passed.

The [simulator](recovery-by-rebuilding.md) crashes workers at every step of a window.

## From the documents alone

Someone who had read only the promises and these pages wrote a workload, a reference and a judge of their
own, with 14 scenarios on one machine. They saw no wrong answer, and found five faults of ours:

| finding | now |
|---|---|
| With a worker paused, 2 GB of writes were accepted, and the backlog took minutes to clear. | The backlog is bounded. |
| `up` said healthy while a damaged log node still lacked records. | Each node must verify its own copy first. |
| Damaging all three log nodes in turn, each after that false "healthy", appears to have lost the snapshot catalogue. | The same fix. |
| `write(None)` raised an untyped error. | `InvalidInput`. |
| The stores' reserve of disk space was not documented. | It is. |

Repeated at `c79ea35`, after the fixes, all 14 passed: 153 faults, 56,236 batches and 5.0M rows. Two chaos
seeds passed there too. On badly overloaded cores both kinds of run have failed by being late or marked
stale, never by a wrong answer.

A second such check, by someone else, covered what came later: 18 and 36 workers, split vertices, relays,
resizing, rollouts, HTTP, `ingest`, dumps, backups, tokens, TLS and exported models. In 26 runs on one machine,
with 265 faults, it saw no wrong answer, lost or repeated batch, backwards position or unmarked stale row.
Repeated at `76ee773`, after the fixes, all nine of its scenarios passed, with 77 faults.

| finding | now |
|---|---|
| Three kinds of exported model broke promise 3, with no fault. | [Finer rows and sums](exact-sums.md). The worst of 39 models uses 0.31 of the tolerance. |
| Two clusters stayed stale, and marked, for over 90 s on a machine loaded three to five times over. | Most likely other programs starved the niced dataflow. It now [goes back to normal priority](sharing-a-core.md#starved-by-other-programs), but no cluster stays fresh without cores. |
| A dump listed a removed vertex that had been split. | Fixed. |

## From the documents alone, on separate machines

A third checker wrote another workload, recorder, float64 reference and judge, from these pages, with only the
client, HTTP and the commands. At `ed8d02a` and 10,000 updates a second it saw [no promise broken](what-faults-found.md#what-a-third-check-found-on-15-machines).
A fourth reviewed and extended them, and made the two runs below, **once each, at `a2331df`**. The scripts are not in this repository.

**The main run** had 17 virtual machines with 59 cores: three log nodes, ten with several workers each, two with a
gateway and two relays each, and two for clients. Every worker chose its own assignment. It began as two grids of 18 workers,
was resized to two replicas of 3, and was then rolled out to a model of other widths, on one grid of 34. Faults hit
both commands, and after each the old machines lost their power and their disks.

**Its load** was about 100,000 updates a second on the grids and 60,000 between them, with 370 reads a second, on
600,000 vertices whose edges grew from 4M to 16M. Hubs formed and dissolved all the time, and 17 vertices were
split. Reads went through relays, except for about three minutes. No read is pulled or cached.

**Its 47 faults** fell on log nodes, workers, stores, relays and gateways:

- 11 power losses that dropped unsynced writes, among them one of all workers and one of every server;
- 7 pauses, and 6 kills of single programs;
- 9 cuts: one one way, one during the resize, one of the whole log, three between a few machines only, and three that
  left a client with one log node and some workers;
- 2 old disks, 2 empty, 2 slow, 1 corrupted and 1 full, and 2 destroyed machines, of which one was a log node;
- 3 clocks moved by an hour or a day, and 400 ms of delay at some workers during a flood of large batches.

**The placement run** forced what the main run never needed: a machine in [two replicas](../docs/deployment.md#one-node-on-each-machine).
It had 12 machines, two replicas of 4, 200,000 vertices, 23,000 updates a second, three power losses and a resize.

| | main run, 20 min | placement run, 5 min |
|---|---|---|
| batches, and updates | 120,655, and 96M | 18,233, and 6.2M |
| reads, and those by HTTP | 456,837, and 83,798 | 102,996, and 20,126 |
| rows, all checked, and those marked stale | 6.1M, and 160,347 | 1.4M, and 1,522 |
| **Order.** Positions are unique, and follow real time. | held | held |
| **Saved.** A last dump and a backup are exactly the acknowledged batches. | held | held |
| **Once.** A repeat gets its first position, or is refused if 8,192 came after it. | held: 4,947 repeats | held: 962 |
| An `ingest` that is killed and run again applies each row once. | held: 46 kills | held: 12 |
| **Exact** within 1e-5, at every position read. | held: worst 4.3e-7 | held: 4.7e-7 |
| **Monotonic,** also by token, through gateways; and `at_least`. | held | held |
| **Fresh, or marked.** | held: oldest unmarked 1.93 s | held: 1.85 s |
| No mark and no failed call, in 15 s of health at each size. | held | held |
| **Nothing silent.** What was `Overloaded` or invalid was not applied. | held: 15 overloaded | held: none overloaded |
| One model in a result, and the new one after a rollout. | held | no rollout |
| A dump is whole, exact, and has every earlier write. | held: 20 dumps | held: 5 |
| With two replicas, one worker machine's fault marks no row, and fails no read that has no `at_least`. | held: 6 faults | held: 2 |
| With one, other vertices can still be read. | held: 240 of 254 reads | not tried |
| With the log cut off, reads go on, marked. With all workers off, nothing answers. | held | not tried |
| A machine keeps to one replica, except as a last resort, which `status` names. | held: never shared | held: see below |
| While healthy, each snapshot is on three machines. No audit fails. | held | held |

In the placement run, another replica's spares left a lost machine's two assignments empty while they were too few, or
bound by `--replica`. Once they were enough they took the assignments, 10 s after the loss, and `status` named their machine.
Its loss then stopped both replicas, for 21 s. Stopping the two workers undid the sharing.

**What faults cost** in the main run. With one grid, a worker machine's fault left no wholly fresh large read for 5 to 6.5 s.
The loss of all workers cost 19 s, and of all power 22 s. Writes stopped for 14 s in that last, 9 s while the log was cut off, 8 s while a log
node's disk was slow, and 6 s when one log node was paused while another was refilling. Otherwise they stopped for at most 2.7 s.

**Can the judge fail?** The reference agrees with PyG to 1e-14. In a rehearsal on older code, the judge caught the
[placement bug](keeping-replicas-apart.md) and the stale rows that it caused. Of 29 errors planted in the main record, it caught 25.
The other four were planted only in the final state or in a thinned record, on one batch of four removals that had left no trace
by the end. So that batch and 36 random ones were each dropped, doubled or halved, and judged on the reads that followed. All were caught.

| finding | now |
|---|---|
| An `ingest` that was run again right after a kill and a cut once stopped with `another process is ingesting`. The killed one's last request had arrived late. | [Fixed](bugs/ingest_rerun_stops_after_a_late_request.md). No row was lost or repeated. |
| A resize that began 1 s before a new machine's three spares were up used only two of them, and two on a machine that served. | **Not fixed.** No promise was broken, and we did not try it with the spares up first. |

## From the documents alone, on workers with several threads

After the worker was rewritten, another person wrote a new recorder, float64 oracle and checker, using only the client and the
commands. They are in `checks/independent` (since [merged into the lab](one-lab.md)). Its seven scenarios ran **once each at `59d3ad1`,**
on one shared machine. **All six promises held in all seven. One scenario failed the check's own rule that writes resume:** see the last finding.

The clusters had 1 to 18 workers of 2 to 4 cores, and one or two replicas. One had TLS and a relay, one had width 64, and one
was short of memory and disk. The 118 faults were 41 kills of nodes or programs, 30 pauses or slowdowns, 12 empty disks, 9 old disks,
2 full disks, 9 restarts of everything, 6 kills of writers, 3 floods of writes, 4 resizes and 2 rollouts. There were no network cuts or power losses.

| | |
|---|---|
| acknowledged batches, and their updates | 82,930, and 20.5M. Each run's last backup had exactly its batches |
| repeats of a saved batch, and calls that raised `OutcomeUnknown` | 5,337, and 18,392. No batch was applied twice |
| batches refused as `Overloaded`, and as invalid | 234, and 326. None was applied |
| rows checked, from reads and 87 dumps | 40.7M, at 13,283 positions. The largest error was 0.2 of the tolerance, and no position went backwards |
| rows marked stale, and the oldest unmarked row | 266,640, and 1.97 s |
| corruptions planted in a record, and caught | 11 of 11 |

Twenty earlier runs had 303 faults and 88M rows, and broke no promise.

| finding | now |
|---|---|
| A process that exited without closing its blocking client could crash with SIGSEGV. | Fixed in `9e62e1e`. |
| A worker that restarted and replayed 1.7M updates kept 570 MB, where its equal peer had 378 MB. That was 91% of its `--memory-limit`, so writes that grow the graph got `Overloaded` for the last 65 s of the run. `status` gave the reason. | A worker that is near its limit now gives back what each recovery used. With that fix the same scenario held, writes included. |

## From the documents alone, after the exchange was rewritten

Someone else extended those scripts, and ran 15 scenarios **once each at `07497f3`,** on one
shared and crowded machine. They added grids of 17 workers with split vertices, kills and pauses in large windows, TLS between workers,
too many reads, and links that were cut, slow or lossy in one direction or both.

**No answer was wrong, no batch was lost or repeated, no position fell, and no old row was unmarked.** There were 214 faults, 231,802 batches and
76M rows. The largest error was 0.22 of the tolerance, and the oldest unmarked row was 1.97 s old. The judge caught 15 of 15 planted errors.
An earlier pass, at `1a6df3f`, had 72 faults and 34M rows. Two scenarios were repeated at `4dfd8ce`, with 20 faults and 14M rows, and passed.

| finding | now |
|---|---|
| With relays, a child that was forked just after `connect` could hang in `close`. | Fixed in `0819a9d`. |
| A worker once crashed as it started, because two threads imported `numpy.ma` at once. It restarted, and lost nothing. | Fixed: it is imported before any thread starts. |
| 20% of loss both ways at a log node once stopped writes for 4.3 s, with a load average of about 90 on 32 cores. | **A miss** of the 4 s that is promised. Of 23 other such faults, one cost 3.7 s, and the rest at most 1.5 s. Fixed since: [two needless waits](a-slow-log-node.md#three-waits-in-one-election) are gone. On crowded cores, the worst of 126 such faults then cost 2.7 s, against 4.2 s before. |

## From the documents alone, with types and attention

Another person checked an exported model with three vertex types, attention over attributes and a weighted GCN,
against PyG in float64. It ran on eight virtual machines, with 17 workers and split hubs, through 11 faults: power losses (one of every server), one-way cuts,
pauses, lost packets, moved clocks, nearly full disks and a destroyed machine. A first run broke no promise, but found that a worker with types could
crash while reporting its status, which is fixed. The same check then ran **once at `bc37cde`. All six promises held, and nothing crashed.** There were 31,596 batches and
756,210 rows. The largest error was 0.012 of the tolerance, and the oldest unmarked row was 1.88 s old. One log node's fault stopped writes for at most 1.1 s.
The judge caught 19 of 19 planted errors.
