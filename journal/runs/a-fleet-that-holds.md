# The second run on a large fleet

## The question, written before the run

[The first](a-thousand-nodes.md) held no load. Since then, [clients no longer go round their relays to a slow worker](../bugs/clients_go_round_to_a_slow_worker.md).
With that, and with more load machines, what is the highest load that holds on the largest fleet that we can have? Are a destroyed machine, one that is cut off, and a celebrity hidden?
One machine cannot say, since the misses came from the slowest of hundreds of hosts.

We ask for 1,000 machines, for four replicas of 240. If only 500 can be had, we run four replicas of 112, since two did not hide the crowded hosts.
Of 28 machines of 8 cores, the least robbed run the log, and 16 the load. The load begins at a sixth of the issue's, for each share, and steps up. If nothing holds, we load the same machines as eight replicas of half the size.

**The prediction,** for four replicas of 112.

| | |
|---|---|
| the load machines | They stay under 5 of 8 cores, and no run's reads have a p99 of over 1 s. |
| 11,200 updates and 300,000 ids a second | No read is stale or fails, and no write is refused. The reads' p99 is 90 to 120 ms, so one chance in three that it holds for five minutes. |
| 33,600 and 900,000 | Over 99.9% of reads are fresh. One chance in six that it holds. |
| 67,200 and 1.87M, the issue's load | Writes are refused and 2 to 5% of reads are stale, as before. |
| a machine is destroyed, and another cut off | No read fails. With three replicas left, a few are stale. Each replica is fresh again within 60 s. |
| a celebrity | One chance in two that no read is marked. |
| answers | Every checked row is right. |

**Nothing held on those, so the machines were loaded again.** Eight replicas would need 16 load machines, and only ten were then losing under a core each. So it became five replicas of 64, on the 328 least robbed machines.
Written while it loaded: the lowest step has no stale read, and one chance in two of a p99 under 100 ms. The faults mark no read.

## The runs

**Nothing held on four replicas of 112. Five of 64 held 38,400 updates and 1.07M ids a second for one minute, and no load for three.** None of 120,726 checked rows was wrong. No stale row was unmarked, and no position went backwards.

1,000 machines were refused, so we had 500: 472 of one core and 4 GiB, and 28 of 8 cores. They were virtual, behind a tunnel that uses their cores. The code was `edeffd92`, with TLS and every default. It cost 578 core-hours.
These are all the runs, in order, and all are `steady` but one. [`fleet-500.csv`](../../benchmarks/results/fleet-500.csv) has them too.
The figures are from each run's own verdict and the oracle's. We did not merge the meters, so those columns are empty, and the audits are known only from the nodes' logs, which have no error.

| | seconds | updates/s saved | ids/s | ack p50 / p99, ms | read p50 / p99, ms | lag p50 / max, s | fresh reads | failed reads |
|---|---|---|---|---|---|---|---|---|
| **Four replicas of 112,** 672M edges, 16 load machines | | | | | | | | |
| begun before three replicas were fresh | 45 | 11,204 | 0.30M | 84 / 187 | 35 / 155 | 1.0 / 2.3 | 99.997% | 0 |
|  | 45 | 11,199 | 0.30M | 89 / 257 | 39 / 179 | 1.1 / 2.7 | 98.712% | 0 |
|  | 60 | 33,601 | 0.90M | 77 / 379 | 62 / 515 | 1.7 / 3.7 | 90.223% | 0 |
|  | 60 | 67,198 | 1.87M | 84 / 1,109 | 63 / 323 | 1.7 / 4.3 | 90.341% | 0 |
| two faults and a celebrity | 150 | 32,193 | 0.90M | 102 / 2,661 | 62 / 448 | 1.9 / 5.7 | 86.242% | 18 |
| **Five replicas of 64,** 384M edges | | | | | | | | |
| 10 load machines | 45 | 6,400 | 0.18M | 89 / 215 | 31 / 155 | 0.7 / 1.9 | all | 0 |
| 10 load machines | 45 | 19,201 | 0.53M | 85 / 210 | 36 / 198 | 0.8 / 2.2 | all | 0 |
| 10 load machines | 60 | 38,402 | 1.07M | 83 / 198 | 41 / 198 | 1.0 / 2.1 | all | 0 |
| 10 load machines; three faults and a celebrity | 140 | 38,399 | 1.07M | 102 / 909 | 55 / 33,654 | 1.4 / 4.9 | 97.495% | 496 |
| 6 load machines; **holds** | 45 | 19,203 | 0.53M | 79 / 139 | 37 / 94 | 0.9 / 2.1 | all | 0 |
| 6 load machines; **holds** | 60 | 38,399 | 1.07M | 84 / 169 | 42 / 92 | 1.1 / 2.1 | all | 0 |
| 6 load machines | 180 | 19,200 | 0.53M | 87 / 262 | 38 / 257 | 0.9 / 2.2 | all | 0 |
| `flash-sale`; 6 load machines | 90 | 19,200 | 0.53M | 86 / 228 | 38 / 192 | 0.8 / 2.1 | all | 0 |
| 6 load machines; one exchanged | 180 | 38,400 | 1.07M | 90 / 252 | 45 / 149 | 1.2 / 2.3 | 99.999% | 0 |
| 6 load machines | 45 | 64,000 | 1.78M | 123 / 1,524 | 77 / 2,507 | 1.6 / 3.1 | 96.155% | 0 |
| 6 load machines; one fault and a celebrity | 80 | 38,400 | 1.07M | 164 / 927 | 50 / 569 | 1.4 / 3.2 | 97.894% | 0 |

Writes were refused only in the first run with faults, where 33,600 a second were offered. Several runs also missed the limit on the growth of the lag.

**The two runs that held had chosen machines.** The workers were the least robbed 328 of 451, and the load machines the least robbed six of ten, just before. The same choice missed two minutes later, when one of the six lost 4 of its 8 cores. We exchanged that one, and missed again.

| fault | fleet | a spare had its place after | its replica published after | reads |
|---|---|---|---|---|
| destroyed | 4 of 112 | 8 s | 32 s | 14% of that run's were stale, and 10% without any fault. 18 were refused, on one load machine |
| cut off | 4 of 112 | 26 s | 72 s | |
| destroyed | 5 of 64 | 7 s | 32 s | 11 were stale, and none failed |
| cut off | 5 of 64 | 16 s | 38 s | 496 timed out, all on one load machine whose host took 4 to 5 of its 8 cores |
| destroyed | 5 of 64 | 6 s | 27 s | 2% of that run's were stale, and none failed |

Those times are from when each fault was ordered. A replica is fresh some seconds after it publishes, which we did not measure.
Just after the second cut, a third worker's machine stopped answering by itself, even to our commands. We do not know why. A spare took its place.
A celebrity of 2.8M arcs marked 62,748 reads of the first fleet in 10 s. One of 1.6M marked 51,601 of the second, while a replica was still away, and 292 the next time. Two more that came by chance at 19,200 updates a second marked none.

## Why it missed

- **The workers' hosts.** At 11,200 updates a second, half of a replica's 112 workers had finished a window after 57 to 81 ms, and the last after 348 to 469. The host had taken the last one's core for 85 to 98% of that tail.
  At 67,200 it was 168 to 248 ms, and 576 to 878. In the two better replicas the last then mostly waited for its own core.
- **The load machines' hosts decide the reads' p99.** One machine in ten has a tenth of the reads. In the five-replica runs of up to 38,400 without faults, the median machine's p99 was 70 to 97 ms. Those that lost about 2 cores or more had 130 to 350.
- **Choosing helps for about a minute.** The steal under a test before the run had a correlation of 0.2 with that under load ten minutes later. One load machine went from 0.3 stolen cores to 5.4.
- **Five replicas of 64 are no crowd,** with 30 relays. So their clients still go round for stale rows. That may be why reads took 2.5 s at 64,000 updates a second, and may have added to the 496 failures. We did not count their links. [It is open](../bugs/clients_go_round_to_a_slow_worker.md).

## What the mends gained

The first fleet is a crowd, and it did not collapse: with 10 to 14% of reads stale, their p99 was 0.3 to 0.5 s, and they left at most 36 ms late at the p99. Before, four of 120 had 2.2 s and 12,850 failed reads at that load for each share, and 12 s with faults.
But these were other hosts, with a third more load machines and shorter runs. So no mend's own gain is known.

## What we got wrong

We predicted no stale read at the lowest step, and 99.9% fresh at the second. They had 98.7% and 90%. We predicted refusals at the issue's load, and there were none. We predicted that no read would fail in a fault, and that five replicas would hide them all.

## What to try next

1. Cores that no other tenant shares. After two fleets on shared hosts, a third would tell us little.
2. Count the replicas in what makes a crowd, or let a relay ask the doubtful replica itself before it gives a stale row.
3. With three or more replicas, replace a worker that its host has starved for a minute. One machine was two thirds of the best replica's tail.
