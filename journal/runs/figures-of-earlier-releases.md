# The figures of 0.1.0 to 0.4.0

This was the manual's page on performance until 0.10.0. None of it describes today's engine.

This page has the figures for one machine. [Scaling](../../docs/scaling.md) has those for many, and [Models](../../docs/models.md#what-each-costs) those for other models than the benchmark's.
[The journal](README.md) keeps every run with its commit, the failed ones too.
**The figures are from builds of 0.4.0, unless they name another release.** None has been repeated since. [Later runs](../fixing-0.6.0.md#what-the-fixes-cost), at 700,000 updates a second, found builds of 0.6.0 and 0.7.0 about as fast, and so did [one of 0.9.0](../fixing-0.8.0.md#what-the-fixes-cost).

**On ten cores, all four workloads hold 1,000,000 updates a second for a minute, with TLS.** That is not yet a rated load, which must hold for ten minutes, so leave room.
Our longest runs were [an hour of faults](soaks.md#half-an-hour-with-090) at 100,000, with 0.1.0 and without TLS.

The figures are for [the standard rig](../../lab/benchmark.md#size-and-cores): 2.4 million vertices, 48 million edges, a GraphSAGE of width 16, and 320,000 ids read a second.
One worker has eight cores, and the log has two. A run *holds* if it meets [every condition](../../lab/benchmark.md#when-a-run-holds):
among others, no read is stale, no answer is wrong, and the p99s are within 250 ms for acknowledgements and 20 ms for reads.
A run's command is `graphtide-lab bench` and the words given.

## The machines

- **The EPYC** is a virtual machine with 32 AMD EPYC CPUs (Zen 3, without AVX-512) and 125 GiB. It runs nothing else, but its
  host has other tenants, and its speed varies by up to 30%. A **paired** run shares it and its disk with a second
  rig, under `taskset -c 0-15` and `taskset -c 16-31`, and is slower for that.
- **The Zen 5** has 32 cores, and is over twice as fast as the EPYC.
- **The Xeon** is a virtual machine with 32 cores at 2.6 GHz. Other work shares it.

## Updates

On the EPYC (Zen 3), for 60 s each. No checked row was wrong, and misses are in bold. *Visible* is the time from sending a write until reads show it. [The journal](quiet-cores.md) has each run.

| command | runs that hold | ack p99, ms | read p99, ms | visible p50 / max, s | the worker's peak GiB |
|---|---|---|---|---|---|
| `steady --rate 1M --tls` | 4 of 4 | 136 to 171 | 10.9 to 17.5 | 0.53 to 0.80 / 1.57 | 1.8 to 2.0 |
| the same on 0.3.0, by turns with three of those | 2 of 3; the host was busy in the other | 143 to **254** | 9.8 to **20.1** | 0.58 to 1.08 / 2.03 | 1.6 to 1.7 |
| `celebrity --rate 1M --tls`, paired | 1 of 1 | 198 | 15.4 | 0.73 / 1.51 | 1.9 |
| `flash-sale --rate 1M --tls`, paired | 1 of 1 | 187 | 14.9 | 0.71 / 1.47 | 1.9 |
| `purge --rate 1M --tls`, paired | 1 of 1 | 185 | 18.4 | 0.62 / 1.56 | 1.9 |
| `steady --within --rate 700k --tls`, where as many edges expire as arrive | 1 of 1 | 137 | 9.1 | 0.66 / 1.42 | 2.9 |
| `steady --latest 20 --width 128 --rate 100k`, paired | **0 of 1** | 131 | **22.2** | 0.59 / 1.29 | 5.6 |
| the same, not paired, while the host took some of the CPUs' time | **0 of 4**, with stale reads. Three had failed reads and refused writes | **453 to 3,152** | **64 to 286** | 0.92 to 4.0 / 11.1 | 5.7 to 5.9 |
| the same, on a quiet Zen 5 | 1 of 1 | 107 | 9.8 | not kept | not kept |

## Windows

One worker's windows, with no log and no sockets: `graphtide-lab windows steady --shares 64 --windows 11 --celebrities 1`, which is 19.2M vertices, 384M edges and 96,000 updates a second.
The yardstick does the same work in plain C: `graphtide-lab yardstick 64 0.5 257 257 1`. They ran by turns, three times each, on the EPYC (Zen 3), and every checked row was right.
The figures in brackets are of a run on a busy host. On a quiet Zen 5, a window of 0.4.0 took 31 to 33 ms against the yardstick's 13 to 15, and a read 227 to 252 ns.

| | 0.4.0 | 0.3.0 | the yardstick |
|---|---|---|---|
| the median window, for 0.5 s of the stream | 47 to 48 ms | 37 ms (75) | 27 to 28 ms |
| the window in which a celebrity gets new features | 187 to 214 ms | 169 to 194 ms (264) | 185 to 205 ms |
| a read inside the worker, for each id, on one thread | 345 to 409 ns | 627 to 796 ns (1,200) | |
| peak memory for each share, with loading | 127 to 129 MiB | 120 to 122 MiB | |

At full size, with `--shares 1000 --cores 24 --windows 9` and the yardstick's `1000 0.5 257 257 1` on 24 threads, each ran once, with 0.3.0 on the Zen 5. Every checked row was right.

| | Graphtide | the yardstick |
|---|---|---|
| the median window, for 0.5 s of the stream | 534 ms | 425 ms |
| the window in which a celebrity gets new features | 2.65 s | 1.92 s |
| a read inside the worker, for each id | 2,550 ns | 1,740 ns |
| peak memory for each share, with loading | 106 MiB | |

## The large rig

**[The large rig](../../lab/benchmark.md#the-large-rig) does not hold, even at half of its rates.** It ran once on the Zen 5, without TLS: `steady --rig large --load-cores 7 --slowdown 2`.
The load needs seven cores, so the worker had 22. Its graph of 300M vertices and 6B edges is made from a seed, and its snapshots are checked and discarded. One of eight real copies would get five times as many requests, each smaller.

| at 750,000 updates and 2.5M ids a second, for 3 minutes | |
|---|---|
| refused writes, failed reads and wrong rows | none |
| acknowledgement p99, and read p99 | 187 ms, and **26 ms** |
| the lag after a celebrity got new features | **3.8 s.** So 2.8% of all reads had a marked row |
| loading, until it was fresh | 5.3 minutes |
| a snapshot, saved meanwhile | 47 GB, in 194 s |
| the worker's peak memory | 109 GiB. With its reserve, that all but fills a machine of 128 GiB which also runs the log and the load |
| afterwards, a window with one edge | 2 to 7 ms |

At 1.3M updates a second it did not catch up after a celebrity. [The journal](second-full-size.md) has every step, and one setting that was changed by hand.

## Assuming and replay

**`assuming`,** with one new edge, beside the base load, on the EPYC (Zen 3): `steady --assuming 2000`. Each figure is of one run.
At 1,000 a second the p50 was 4.6 ms and the p99 9.5 ms. At 2,000 they were 4.9 and 19 ms, and that is this machine's limit: paired, the p99 was **510 ms**, and on a busy host a third of those reads failed.
The windows share the interpreter with these reads, so the median write took 155 ms to show at 1,000, and 196 ms at 2,000.

On a quiet Zen 5, one run of `steady --assuming 2000` had a p99 of **76 ms.**

**`replay`** at width 64 on 8 cores of the Zen 5, which was doing other work too, with a query after every event, on one share's graph: `python -m graphtide_lab.micro.replay --events 100000`, once. Loading the graph took under 2 s more. Each run compares 50 answers with a second `replay`, and not with the oracle.

| events | `keep` | queries/s |
|---|---|---|
| additions | none | 50,000 |
| 44% additions, 44% removals, 12% features | none | 33,000 |
| additions, and as many edges expire | 30 days | 32,000 |
| additions | the latest 20 | 79,000 |
| the mixture | both | 53,000 |

## Whole copies

**Copies add reads.** Each has four cores of the EPYC (Zen 3) and 4 shares, and requests have 4,096 ids: `python -m graphtide_lab.micro.read_capacity --seconds 10 --copies N`.

| ids a second | one copy | two | four |
|---|---|---|---|
| two runs | 6.1M, 6.4M | 12.5M, 12.6M | 28.3M, 29.5M |
| a third, on a busy host, where four copies got only 7 cores | 4.1M | 5.7M | **5.6M** |

**When copies failed, no read failed or was stale, and no checked row was wrong.** Four copies on that machine took 200,000 updates and 1M ids a second. Each fault ran once, for 15 s:
`steady --shares 4 --replicas 4 --cores 4 --rate 200k --read-rate 1M --seconds 45 --fault worker --fault-for 15`.

| fault | further options | read p99 through the fault, ms | in the worst second since it began |
|---|---|---|---|
| one is killed, paused, or killed and wiped | `--fault-by kill`, `pause`, `wipe` | 8, 10, 10 | 32, 35, 17 |
| two are killed at once | `--victims 2` | 9 | 34 |
| one stalls for 3 s in every 6, or runs for a tenth of the time | `--handicap stall`, `slow` | 9, 9 | 31, 35 |
| with TLS, one is cut off from all, cut off from the log, or 300 ms from it | `--handicap cut`, `cut-from-log`, `delay` | 13, 13, 13 | 37, 14, 16 |

Reads showed a write after about 0.5 s in those runs. With longer windows, or only two copies, a failover is more likely to [wait for a window](../../docs/client.md#with-several-replicas).

**A client's CPU.** On the Zen 5, a read of 200 ids, split among eight copies with TLS, takes 80 to 120 µs in a client that makes 5,000 a second, and 250 to 280 at 1,000 (`micro.read_cost`). So prefer few, busy clients.

[The journal](../reads-in-slices.md) has earlier runs on a crowded machine, three of which missed a p99 of 100 ms.

## HTTP

A gateway of four cores at width 64, without TLS, on a Zen 5 that other work kept busy: `python -m graphtide_lab.micro.gateway --callers 3 --seconds 1`.
Times include the caller's decoding, and every answer was right. A range is of three or four runs, and the rest are of one.

| one caller | size | p50, ms | size | p50, ms | size | p50, ms |
|---|---|---|---|---|---|---|
| read, JSON | 1 id | 1.1 | 100 | 2.2-2.8 | 10,000 | 128 |
| read, Arrow | | | 100 | 2.0 | 10,000 | 11 |
| write | 1 edge | 5.6 | | | | |
| `assuming` | 1 edge | 1.0 | 1,000 | 3.4 | | |
| `edges` | 10 | 1.2 | | | 10,000 | 21 |
| `features` | 1 id | 1.3 | 1,000 | 11 | | |

| many callers | in flight | ids or edges a second | p99, ms | a second with `--cores 1` |
|---|---|---|---|---|
| 1 id, JSON | 32 | 8,600-11,400 | 7-11 | 5,700 |
| 100 ids, JSON | 16 | 370,000 | 12 | |
| 100 ids, Arrow | 16 | 330,000-470,000 | 8-15 | 210,000 |
| 1,000 ids, Arrow | 16 | 2.7M | 16 | |
| 10,000 ids, Arrow | 16 | 3.4M-4.3M | 58-84 | 2.0M |
| writes of 1 edge | 32 | 1,600 | 25 | |
| writes of 1,000 edges | 4 | 270,000 | 22 | |

So for bulk, use Arrow and 1,000 ids or more. [The journal](../a-gateway-on-many-cores.md) has the limits, and the other runs.

## Checksums of reads

In reads of 1,000 ids, the checksums cost a server 7 ns an id at width 16, and 49 ns at width 128. A client pays 8 and 52 ns, and about 0.4 µs more for each message. That is on one core of a shared Xeon: see [the journal](../checksums-of-answers.md).

## Verifying

`graphtide verify` took 5.1 to 5.8 s in three runs, its own start included, for 500,000 vertices and 10M edges at width 64. The worker had four cores of that busy Zen 5.

## Measured on 0.1.0, and not since

These are the latest figures of each kind. They come from several builds of 0.1.0, and no checked row was wrong in any of them.

### The log

- **Give the log a disk of its own.** At 600,000 updates a second, one rig on the EPYC wrote 233 MiB/s. Two on one disk missed the limit on acknowledgements over ten minutes, where one alone met it over five.
  That points to the disk, though those runs differed in their build too.
- **Write tokens cost more than the admin token,** which the benchmark uses. Their writes pass [the log's proxies](../../docs/security.md#the-logs-proxies).
  With one, `celebrity --rate 480k --tls` had an acknowledgement p99 of 155, 169 and **259** ms in three runs, and the log took 1.4 to 1.6 cores.

### Wider models

On the EPYC, three paired runs of 24 s each. These loads are at the edge of what the rig can do. The peaks are from an earlier pair of runs.

| command | runs that hold | visible p50, s | read p99, ms | peak GiB |
|---|---|---|---|---|
| `steady --width 64 --rate 100k` | 0 of 3 | 1.33 to 1.39 | 16 to **22** | 5.6 |
| `steady --width 128 --rate 24k` | 2 of 3 | 0.86 to 1.09 | 17 to **24** | 11.8 |

### Reads, single writes and faults

These are from an early build, with eight workers of one core in place of one worker of eight. Each is one run on the EPYC, unless it says otherwise.

| what | command | measured |
|---|---|---|
| reads | `steady --read-rate 2M` | 2.0M ids/s, with a p99 of 14.3 ms |
| loading the graph, until it is fresh | any run | 13 to 26 s |
| one write to an idle cluster, until it is visible | `python -m graphtide_lab.micro.lone_write`, three times; the Xeon, with the log in memory | p50 18 ms, p99 64 ms, worst 111 ms |
| adding or removing an edge of a hub | `python -m graphtide_lab.micro.fan_out`, which counts work | 3 deltas and 8 to 11 rows sent, whether the hub has 1,000 neighbours or 1,000,000 |
| 600,000 updates/s, which was too many for that build | `overload --rate 300k`; the Xeon, with the log in memory | Nothing was lost. Memory grew 2% in the last third, and reads were fresh 3.5 s after the end. |

Each fault came during `steady --rate 200k`, and the node stayed down for 12 s.

| what is killed | further options | measured |
|---|---|---|
| a worker, with two replicas | `--replicas 2 --fault worker --fault-at 20` | No read failed or was stale, and their p99 was 12 ms. |
| a worker, with one replica | `--fault worker --fault-at 28` | Fresh 4.2 s after its restart. One worker of eight cores, at 400,000 updates/s, took 4.3 s. |
| the same, and its disk is emptied | those and `--fault-by wipe`; paired | Fresh 5.3 s after its restart. |
| the sequencer | `--seconds 35 --fault sequencer`; paired | Writes went on after 0.71 s. |
| a shard's leader | `--seconds 35 --fault shard-leader`; paired | Writes went on after 0.74 s. |
| the order stream's leader | `--seconds 35 --fault order-leader`; paired | Writes went on after 2.04 s. No read failed, and 617 had a row marked stale. |

[Guarantees](../../docs/guarantees.md) has what a slow log node costs.

### Other ways to get fresh embeddings

Each ran `steady` once, on ten cores of the Xeon, and is compared with Graphtide's first build on the same machine. The others
have no log, and either take updates or serve reads. [Their page](../../lab/graphtide_lab/runners/peers/README.md) has the commands and more variants.

| | edges | updates/s | ids read/s | visible p50 / p99, s | read p99 | memory in all |
|---|---|---|---|---|---|---|
| PyG, recomputing everything | 48M | 12,000 | none | 3.5 / 5.1 | | 4.5 GiB |
| PyG on demand, one request at a time | 48M | none | 332 | | 930 ms | |
| PyG on demand, 10,000 requests at a time | 48M | none | 359,264 | | 1,800 ms | |
| Graphtide | 48M | 12,000 | 320,000 | 0.32 / 0.76 | 17 ms | 12 GiB, and the log |
| Pathway, the most that it keeps fresh | 0.4M | 102 | none | 1.25 / 1.81 | | 4.9 GiB |
| Graphtide | 0.4M | 102 | 2,680 | 0.011 / 0.031 | | 0.27 GiB, and the log |

Recomputing with PyG takes less memory than Graphtide, and on a graph of 6M edges it is fresh within 0.33 s. If your graph is that small, it may be all that you need.

## Measuring it yourself

```sh
graphtide-lab bench celebrity --rate 200k --json run.json
graphtide-lab summarise run.json       # one row of figures
graphtide-lab rated --guess 200k       # searches for the rated load
graphtide-lab windows steady           # where one worker's time goes, by phase
```

[The benchmark's page](../../lab/benchmark.md) describes the workloads and the report.
