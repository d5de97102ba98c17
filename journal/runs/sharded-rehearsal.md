# A rehearsal for 1,000 small machines

## The questions, written before the run

1. Do the scripts work from end to end on machines of one core, with a worker's machine destroyed?
2. What does such a machine give a worker: how much memory, how fast a link, and how often a stall?

Eighteen workers are the fewest that have the grid, with one to lose.

## The run

`lab/fleet.sh` with the code of `7376b51c`, every default, and TLS: 18 shares on 18 workers and a spare of one core and 4 GiB, three log machines of 2 cores, and two of 4 for the load and its four relays.
They were virtual Zen 4s. Each worker had the traffic that it would have among 1,000: 400 updates and 10,000 ids a second. Each row is one run. Misses are in bold.

| | seconds | updates/s | ack p99, ms | read p99, ms | lag p50 / max, s | reads with no stale row |
|---|---|---|---|---|---|---|
| `steady`, with readers that sleep 2 ms | 30 | 7,200 | **339** | 58 | 0.6 / 1.4 | all |
| `flash-sale`; a celebrity gets new features at 20 s, and a worker's machine is destroyed within the next second | 60 | 6,758 of 7,200 | **1,936** | **3,090** | 0.9 / 20.2 | **70%** |
| `overload` | 15, and 40 at 7,200 | 77,984 of 81,000 | 2,362 | 127 | 2.8 / 4.3 | 95% |

**The scripts work, and no run held.** All 28,722 checked rows were right, no stale row was unmarked, and no position went backwards.

- Acknowledgements missed because [the hosts took half the CPU of two log machines](../slow-acknowledgements.md).
- Reads were fresh again 20 s after the machine was lost. The spare took over after 4.7 s, had its snapshot at 5.7, had restored it at 10.8, and published at 19.1. Among 950 it would have more mirrors to receive.
- Reads were fresh by the end of the overload. But some were stale 37 s later, for under a second, so the limit of 30 s counts as missed. `flash-sale` had such a second too, before its fault. We did not find why.

## What a machine of one core gives

| | |
|---|---|
| a worker's limit on memory | 3,519 to 3,573 MiB |
| touching 2 GiB for the first time; again, just after freeing it | 4.7 and 5.2 s; 0.15 s |
| busy, in `steady` | 0.32 of the core. The dataflow had 0.09, the rest of the worker 0.07, the store 0.06 and the network's tunnel 0.07 |
| stolen by the host | 0.03 to 0.07 on average, and 0.3 on the worst machines when we looked |
| making the graph from its seed, and saving it | 100 s |
| **compiling the kernels** | **about 3 to 5 minutes, and 10.3 on the slowest** |

So all but the dataflow took 0.23 of the core, with only two relays to answer. [The model](a-thousand-small-nodes.md#what-moves-it) says that 400,000 updates a second do not stay fresh at 0.25.
We did not measure the link's speed, nor how often a machine stalls.

## What we got wrong

We had compiled the kernels beforehand, for the Zen 3s that we had been given half an hour earlier. These were Zen 4s, and the next cluster had Zen 5s. Waiting for the slowest compiler took
over half of what the rehearsal cost. For the large run, carry kernels for all three.

## Reads that wait for the slowest of 200 workers

We changed nothing here, and this run cannot show that p99: it has 18 workers. By arithmetic, the mean request touches about 55 of 950 workers. The pauses take up to 55 ms: the reader's sleep, the client's pause for its relays,
the relay's for the worker, and the worker's between turns. So for a p99 of 100 ms, a worker may be 45 ms late with only one message in 5,500. With one replica there is nobody else to ask.
A shorter pause at the worker would save at most 7 ms, and add messages to the core that has least to spare.

# A second rehearsal, with all the processes

## The questions, written before the run

One machine cannot hold 950 workers' processes, and no code since 0.1.0 has met more than 125. Reading the loader found one thing that only such a number breaks: all builders asked the same loader first.

1. Do 950 loaders, stores and workers load a graph, serve it and replace a lost one? They get a tiny graph, 39 to a machine of 8 cores, which is as many as its memory holds.
2. Does a machine use the kernels that we carry?
3. What do one whole team of 12 relays and its 83 clients cost, with 79 workers for each relay? That sizes the load machines.
4. What does upkeep take of a one-core machine among so many?

## What it found

940 workers, of which four had machines of one core, held 50M edges. The code was `cd57590f`, with TLS. It cost 111 core-hours, over half of that while the machines waited for us.
**Any of the first three rows would have ended a large run.** Each is a crowd that gives up on a slow handshake, or repeats a refused one, and so keeps the other end busy with handshakes. The run of 931 had no TLS and no proxies.

| | before | after the fix |
|---|---|---|
| [2,800 processes call the log's proxies](../bugs/a_crowd_never_gets_into_the_log.md) | 30 of 940 stores had got in after 20 s, and no more after 145 | all, in about 55 s |
| [Clients go round slow relays](../bugs/a_crowd_goes_round_its_relays.md) | 19,000 of 830,000 ids a second, with a median of 26 s | all, with a median of 134 ms. That run began with relays that had been in use for minutes |
| [Peers call a worker that is not ready](../bugs/early_callers_starve_a_worker.md) | 3.5 minutes to meet | not tried here. 467 machines met within 30 s of their assignments |
| Losers of a race for an assignment read all reservations again | 80 s until all had one | not tried here. 467 took 6 s |

The other questions:

- Carried kernels were used, and no machine compiled. We had to name the target on every machine, and to make one constant follow that and not the host.
- At 10,000 ids a second for each reader, a load machine with 21 readers had 6 to 7 of its 8 cores busy: 3.5 for the clients, 2.1 for three relays and 1.1 for the tunnel.
- A worker that stands by takes 0.03 of its machine. With small windows and one team of relays it was 0.16, of which the store had 0.008. So we cut nothing there.
  The first rehearsal's 0.06 for the store was probably third copies of the first snapshots.

The latencies and the lag mean little, since one machine was too slow for its 39 workers. Answers were not checked. A spare took over from a destroyed machine within 5 s, but the replica had not met again 35 s later.
