# Congestion collapse

**The problem.** On three crowded machines of 8 cores, 1,016 clients offered 2.5M updates/s, and the log saved 150,000. It never
recovered. Within 10 s the servers had dropped their routes as stale, and they stored 4.6 GB for 0.7 GB committed.

[The congestion window](around-a-large-worker.md#a-slow-log-drowned-in-repeats) was made for eight writers. Each began with 8 MiB, and
never went below 512 KiB. For a thousand, that floor is 8 s of their traffic, so it was no window at all. The queue outlasted every
timeout, and each timeout stored another copy.

We reproduced it on one machine, in a network namespace whose loopback `tc` limits to 1.6 Gbit/s. Every byte crosses it about six times, so the
most that we saw saved in 5 s was 1.2M updates/s. The load was `benchmarks/log_alone.py --writers 1000 --rate 10000 --kilobytes 4`,
which is 1.56M updates/s, for 20 s. These are single runs.

| | thousand updates/s saved in each 5 s | acknowledged, p99 | writes that failed, of 200,000 |
|---|---|---|---|
| before | 185, 199, 33, 1 | 20 s, the timeout | 186,034 |
| a shared floor, rests and gathering | 658, 499, 217, 311 | 20 s | 90,283 |
| **and the sequencer's queue counts** | 841, 1,091, 1,024, 1,001 | 5.4 s | 45,184 |
| the same, offered 3.1M | 805, 1,015, 1,039, 1,032 | 5.4 s | |

What is left of the latency is the 5 s for which a write waits in its client before it is refused. With all of the log on one core,
and no limit on the network, it lost a sequencer in the first seconds, and then saved 380 to 590 thousand of 1.25M.

## What it does now

- **Writers share one floor,** of 4 MiB. Each answer says how many writers have lately tried to commit. Up to eight have 512 KiB each, as before.
- **A window may be smaller than one record.** The writer then rests between records, for a random time, as Google's Swift does for many
  senders to one receiver. It rests before a repeat too.
- **A window begins at 64 KiB, and at most doubles.** Otherwise all would send their backlogs the moment the queue had drained.
- **Batches join a record batch while it waits for its turn,** so a slow log gets fewer and larger records.
- **The sequencer's latency counts.** We had not expected to need this. In the second row appends took a healthy 150 ms, and commits
  1 to 3 s: every byte goes on to the sequencer after the append is confirmed, and that queue was outside the loop. Commits then overtook
  their announcements by more than 0.2 s, were told that the record was missing, and stored it again. In a crowd they now wait for 2 s.

## What it costs when the log is healthy

| acknowledged, p50 / p99 | before | after |
|---|---|---|
| 8 writers, 1.5M updates/s | 47 / 100 ms | 51 / 90 |
| 256 writers, 640,000 updates/s | 105 / 179 | 103 / 175 |

Killing a log node under 256 writers held the slowest write for at most 1.31 s in four kills, and for 1.35 s before.

## On the real machines again

Three log machines of 8 cores, 1,016 clients on others, and trimming. Single runs of about 40 s.

| offered, updates/s | saved | acknowledged, p50 | p99 |
|---|---|---|---|
| 2.5M, before | 150,000 | 5 s | 20 s |
| 1.5M, a little before the last change | 1.48M | 0.4 s | 4.6 to 5 s |
| 2.5M | 323,000 to 475,000 on each machine, of 420,000 | 196 to 276 ms | 235 to 450 ms for 15 s, and then 5 s |

It no longer collapses, but **it misses the 250 ms**, and 1 to 3% of the writes failed. In the last run one of six machines of writers
was lost, at about the time that the tail rose and the first snapshot was due. We did not establish the cause.

With the log on three local cores and offered just what it can take, we saw the same shape: p50 0.4 s, p99 4.8 s. We suspect that the shares
are unfair. A writer that has backed off makes larger records, rests longer, and hears less often that there is room. So we tried adding
something to the window with each answer, as TCP does. None of it is kept: the one gain is from one run, and would triple the floor.

| added with each answer | p50 / p99 at capacity | failed, of 240,000 | at 2.6 times capacity |
|---|---|---|---|
| **nothing** | 0.4 / 4.8 s | 3,485 | p99 5.4 s |
| half of the floor | 0.4 / 4.8 | 3,140 | |
| 1.5 floors | 0.5 / 3.1 | 0 | |
| up to 3 floors, and less the slower the answer | 0.6 / 4.9 | 5,610 | 12 s, and a sequencer lost |
| up to 8, likewise | 0.9 / 5.1 | 10,621 | 11 s |

[Starved writers](starved-writers.md) has the cause, which we found later.

## Not built

| way | why not |
|---|---|
| a low floor for everyone, with no count from the sequencer | A lone writer cannot tell a crowd from a slow disk, and would throttle itself to nothing. |
| forgetting the least latency after a while, as BBR does | A standing queue would become the new base, again and again. |
| the sequencer hands out rates | It does not know the log's capacity, and falls silent just when it is needed. |

## What this does not cure

The log's capacity is the same. A thousand clients make 9,000 records a second, and each costs the three servers about 0.45 ms. Writers
that share a client make far fewer. In a model of one queue that serves 30 MB/s, the wait is 0.15 s at the median, but swings up to 0.5 s, which is
enough to lose a sequencer now and then. Slower growth did not calm it. When all batches are large, a writer's longest rest of 3 s limits how far the crowd can back off.

`log_alone`, which made figures in this entry, [has been removed](one-lab.md#what-was-removed).
