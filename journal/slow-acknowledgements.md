# Slow acknowledgements on real machines

**The problem.** With 1,000 writers the p99 was 235 to 394 ms [even at a tenth of the load](kestrelmart.md#why-lower-loads-missed), and nobody had found why.

## Where the time goes

We timed three stages of every record batch in the clients, on three clusters. Figures are ms, p50 / p99, from one load machine in one run.

| log machines | their hosts took | commits a second | held by the client | stored | committed | the whole write |
|---|---|---|---|---|---|---|
| 4 cores, Zen 5 | 1% | 500 | 50 / 52 | 5 / 11 | 29 / 52 | 67 / 109 |
| the same | 15% | 415 | 50 / 58 | 11 / 30 | 49 / 90 | 97 / 189 |
| 2 cores, Zen 4 | 18% | **66** | 51 / 57 | 21 / 92 | 67 / 251 | 128 / 339 |
| 2 cores, Zen 3, 75 to 95% busy | 5 to 15% | 370 | 51 / 76 | 31 / 131 | 300 / 742 | about 500 / over 2,000 |

The third row has almost no load, and misses. A few minutes later, the hosts were taking 60% from the machine that led the order stream, 50% from the sequencer's, and 6% from the third, which led one shard.
A sync took 3 ms at p99 on the last, and 25 on the first. Almost no packet was lost: TCP's repeats were probes that the receiver reported as duplicates.

A commit waits for the cut that is on its way, and then for its own. Each crosses between machines four times or more, and each crossing must wake a core that the host may have given to someone else.
So **the p99 follows what hosts steal from the leaders, and not the load.** At Kestrelmart they took 9 to 11% on average, and a write was held 40 ms longer than here. We cannot show that it was the cause there.

Two more things made it worse at 1,000 writers:

| | before | now |
|---|---|---|
| the sequencer's own CPU for a batch of 30 updates, on a Zen 5 | 8.9 µs | 3.6 µs |
| the load generator's for making one of 8 | 95 µs, in a thread for each writer | 17 µs, with no thread |

The first is 0.44 of a core at 50,000 batches a second, and would be all of one on a crowded Zen 3. Looking for giants and for times had added about a third of it since the last fleet.
Looking once for a whole record batch saved 2.1 µs. Deciding a run of new sequences as one claim saved 3.0.

## Not built

| | |
|---|---|
| Calling a robbed log node unfit to lead | It is the cure when one of three is robbed. With two, as here, a majority still needs one of them. It also changes what `status` calls healthy, and we had no time to run the fault tests. |
| Cuts every 20 ms for streams, and not 40 | It saves up to 20 ms on quiet hosts, and nothing on robbed ones, where cuts already follow each other at once. |

On one busy machine, 1,000 writers in 125 clients had a p99 of 601 ms before the sequencer's change. Their own processes took 12 cores, so we did not repeat it.
**No run has yet shown 250 ms with 1,000 writers.** Before one, replace any log machine whose host takes over a twentieth of its CPU.
