# Runs on many machines

Every series of runs up to `7adf3aaf`, the last commit of 0.1.0, the newest first. [Scaling](../../docs/scaling.md) says what follows from them for a cluster of your own.

A **share** is 300,000 vertices, 6M edges, 1,500 updates/s and 40,000 ids read/s.
[The benchmark's page](../../lab/benchmark.md#on-many-machines) says when a run holds.

## Kestrelmart

This is the size that Graphtide was designed for: 1,000 shares, which is 300M vertices, 6B edges, 1.5M updates and 40M ids a second. It was run once, at `7d11390`,
with default settings, one replica and no TLS. There were 125 workers, 3 log machines and 42 for the load, all of 8 cores and 32 GiB.

**No run held.** The nearest was `flash-sale` at a tenth of the traffic, which missed only on acknowledgements. The full rate was not kept up with.
Of 122,955 rows that were checked, none was wrong. No stale row was unmarked, no position went backwards, and no audit failed.

| workload | updates/s: offered, saved | ids/s | seconds | ack p99, ms | read p99, ms | visible p50 / max, s | reads with no stale row | cores: busy, stolen |
|---|---|---|---|---|---|---|---|---|
| `steady` | 400k, all | 40M | 25 | **336** | **152** | 0.9 / 2.0 | **99.8%**¹ | 2.2, 0.6 |
| `steady` | 750k, all | 40M | 25 | **592** | **116** | 1.3 / 2.8 | **91%**¹ | 2.5, 0.6 |
| `steady`² | 1.5M, **1.04M** | 40M | 30 | **3,846** | **162** | 4.0 / 8.7 | **43%** | 2.5, 0.6 |
| `steady`, with a machine destroyed² | 400k, **227k** | 40M | 146 | **3,551** | **3,121** | 4.0 / 108 | **27%** | 1.7, 0.7 |
| `steady` | 400k, all | 20M | 200 | **394** | **121** | 1.0 / 2.9 | **98.7%** | 2.2, 0.9 |
| `steady`³ | 150k, all | 10M | 25 | 235 | **109** | 0.7 / 1.7 | all | 1.7, 0.9 |
| `steady`, with the five celebrities changing 2 s apart³ | 150k, **128k** | 10M | 20 | **3,696** | **149** | 2.7 / 9.0 | **54%** | 2.3, 1.0 |
| `steady`¹ | 1.5M, **910k** | 40M | 180 | **6,849** | **215** | 4.4 / 14.7 | **34%** | 2.5, 1.0 |
| `flash-sale`⁴ | 150k, all | 4M | 200 | **364** | 99 | 0.7 / 2.4 | all | 1.6, 0.8 |
| `steady`, with all five at once⁴ | 150k, **129k** | 4M | 25 | **4,002** | **125** | 0.9 / 7.8 | **75%** | 1.9, 1.0 |

1. Some reads failed: 31 and 851 in the first second of the short runs, and 703 within 2 s of the long one.
2. Twelve writers shared a client, instead of eight.
3. Readers slept 2 ms at a time, instead of 10.
4. They slept 1 ms, and the 8 load machines that had been latest were left out.

The runs followed each other in this order, on one cluster. Batches have a whole number of updates, so a quarter of the rate came to 400,000. In the two runs of 200 s
every worker had an audit and saved a snapshot; in that of 180 s, eight saved none. Clients have no cache. The generator sent one read in a hundred 12 to 85 ms late, which counts in the latencies.

| | required | measured |
|---|---|---|
| from asking for the machines to the first write | 8 minutes | 7 minutes, of which loading took 104 s, and restoring and rebuilding 125 |
| each celebrity gets new features, 2 s apart | no read is marked | **Stale for 13 s**, and writes were refused |
| all five at once | to be reported | Stale for 7 s, and for 2 more soon after. Writes were refused |
| a worker's machine is destroyed | made good in 60 s | **Stale for 111 s.** A third of the reads failed for 100 s, and writes were refused for 76 |

A spare ran only for that last event, since a running one would also have replaced slow workers. It did: three workers were recovering, and not one.
[The journal](../kestrelmart.md) has the reasons for each miss, and [fleet-threaded.csv](../../benchmarks/results/fleet-threaded.csv) the rows.
Audits have been [made cheaper](../chores-in-slices.md#at-kestrelmarts-size) since, and the run has not been repeated.

## Seventeen machines

These runs are of the pipelined exchange, with default settings. Seventeen workers of 8 cores had 136 shares: 41M vertices, 816M edges and
5.4M ids read a second. There were 3 log machines and 8 for the load, all of 8 cores, and set-up took under 4 minutes.

**No run held.** At the base rate `steady` met every limit for three minutes, but four workers had yet to save a snapshot. At 3.3 times that rate, each worker has about
the rows that it would have at Kestrelmart. There the median lag was under half the old code's for a minute, but the cluster fell behind in a longer run, when the hosts were busier.

| code | workload | updates/s: offered, saved | seconds | ack p99, ms | read p99, ms | visible p50 / max, s | reads with no stale row | cores: busy, stolen |
|---|---|---|---|---|---|---|---|---|
| `07497f3` | `steady` | 204k, all | 180 | 152 | 57 | 0.6 / 1.4 | all | 2.1, 0.5 |
| | `flash-sale` | 204k, all | 290 | 185 | 73 | 0.7 / 2.6 | **99.6%** | 2.1, 0.6 |
| | `steady` | 408k, all | 40 | **526** | 70 | 1.4 / 3.0 | **92%** | 2.7, 0.9 |
| | `steady` | 673k, all | 40 | **900** | 86 | 1.2 / 3.8 | **86%** | 3.3, 0.5 |
| | `steady` | 673k, **631k** | 180 | **2,532** | 71 | 2.4 / 7.7 | **49%** | 2.9, 0.7 |
| the same, with `20eeffb` | `steady` | 673k, all | 60 | 176 | 54 | 1.4 / 2.7 | **96%** | 3.3, 0.6 |
| `ea0779a`, the old code | `steady` | 673k, **553k** | 60 | **2,433** | **167** | 3.0 / 9.8 | not recorded | 2.4, 0.6 |

Each is a single run, on the same machines. In these and seven earlier ones, 147,333 rows were checked. None was wrong, no stale row was unmarked, and no read failed.
A replica goes at the pace of its most crowded host: [the journal](../seventeen-machines.md) has the evidence, and
[fleet-threaded.csv](../../benchmarks/results/fleet-threaded.csv) the rows. These machines did not run Ray, `purge` or `celebrity`.

## Workers of many cores

The runs in later sections are of the earlier workers, of one core. These are of the first threaded worker, with default
settings, on the same kind of [machines](#the-machines). **No run on 16 machines of 8 cores has held.** On quiet hosts
`steady` and `flash-sale` stayed fresh, and missed the read p99 by 8 ms. On crowded ones `steady` fell behind. No checked row was wrong, of
149,499 in 14 runs, and no stale row was unmarked.

| required | result |
|---|---|
| 16 machines of 8 cores, 128 shares, on Ray: four workloads hold | **Not met.** |
| after `overload`, fresh within 30 s | After 4 s in one run, and **32 s** in another |
| two replicas of 8, 64 shares: no failed or stale read in any fault | Met, in one run |
| 250 machines of one core | **Not run**, since `flash-sale` did not hold on 32 |
| Kestrelmart, and 1,000 nodes | **Not run** with that code |

Each row is one run of [`fleet.sh`](../../lab/fleet.sh), with a share for each core. Rows under one heading followed each other on
one cluster. Misses are in bold. The builds of `35c7ada` and `196af7b` also had the generator of `1f0f153`, and the second had the pauses of `5b8f65f`.

| machines × cores, commit | workload | of a share: updates, reads | seconds | holds | ack p99, ms | read p99, ms | visible p50 / max, s | stale reads | cores: busy, stolen by the host | MB/s in | GiB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 16 × 8, Ray, `35c7ada` | `steady` | 1, 1 | 180 | no | 147 | **107** | 0.6 / 1.8 | 0 | 1.90, 0.11 | 63 | 12.3 |
|  | `flash-sale` | 1, 1 | 180 | no | 153 | **108** | 0.6 / 1.6 | 0 | 1.89, 0.15 | 60 | 12.4 |
|  | `steady` | 4, 1 | 30 | no | **2,482** | **131** | 3.3 / 7.5 | **1,751,022** | 2.59, 0.24 | 146 | 12.8 |
|  | `celebrity` | 1, 1 | 30 | no | **2,583** | **169** | 6.0 / 12.2 | **2,100,597** | 2.09, 0.45 | 126 | 13.2 |
| 16 × 8, Ray, `5b8f65f` | `overload` | 5, 1 | 60 | no | 3,413 | 147 | 6.0 / 11.2 | 4,420,684 | 2.98, 0.43 | 110 | 12.8 |
|  | `steady` | 1, 1 | 190 | no | **592** | **152** | 1.2 / 3.5 | **980,504** | 2.60, 0.36 | 62 | 12.8 |
| the same, `52230e5` | `steady`⁴ | 1, 1 | 40 | no | **265** | 80 | 0.6 / 1.2 | 0 | 2.44, 0.18 | 36 | 12.9 |
| the same, grid forced, `52230e5` | `steady`⁴ | 3, 1 | 25 | no | **439** | 78 | 1.3 / 2.5 | **151,195** | 3.65, 0.23 | 96 | 12.3 |
| 16 × 8, Ray, `ce8b8e8`¹ | `steady` | 1, 1 | 290 | no | **2,458** | **228** | 2.4 / 7.3 | **10,862,678** | 2.44, 0.97 | 39 | 11.9 |
|  | `purge`² | 0.5, 0.5 | 185 | no | **39,462** | 89 | 0.9 / 45.8 | **4,222** | 1.71, 0.30 | 25 | 12.6 |
|  | `overload`⁴ | 5, 1 | 60 | no | 4,465 | 108 | 3.7 / 10.7 | 3,290,354 | 3.18, 0.30 | 95 | 13.0 |
| 32 × 1, `196af7b` | `steady`³ | 1, 1 | 200 | no | 112 | 62 | 0.5 / 1.1 | 0 | 0.35, 0.01 | 13 | 2.2 |
|  | `flash-sale` | 1, 1 | 190 | no | **422** | **102** | 0.5 / 5.9 | **93,533** | 0.36, 0.02 | 12 | 2.3 |
| 32 × 1, `5b8f65f` | `steady` | 1, 1 | 310 | yes | 132 | 79 | 0.7 / 1.9 | 0 | 0.53, 0.03 | 13 | 2.3 |
|  | `flash-sale` | 1, 1 | 190 | no | 132 | 79 | 0.7 / 2.4 | **11,264** | 0.53, 0.03 | 12 | 2.4 |
| the same, `52230e5` | `flash-sale` | 1, 1 | 300 | no | 122 | 77 | 0.6 / 2.2 | **1,791** | 0.51, 0.03 | 8 | 2.4 |

1. The workers' machines were the best 16 of 30 in a short test.
2. The load generator fell 45 s behind. The stale reads came within 2 s, when the celebrity was removed.
3. It met every limit, but 8 workers had not yet saved a snapshot.
4. Answers were not checked.

[fleet-threaded.csv](../../benchmarks/results/fleet-threaded.csv) begins with these 20 runs, and [the journal](../many-cores-on-real-machines.md)
has the reasons. From starting 16 machines to the first write took 4 to 7 minutes.

### Faults with two replicas

One run of `steady` for 430 s, at `196af7b`, with one spare and without Ray. No read failed or was stale, and no write was refused.

| fault | longest acknowledgement, s | a spare had the assignment after, s | the replica published after, s |
|---|---|---|---|
| a worker has 300 ms of delay | 0.2 | 8 | 52 |
| a worker reaches the log but no peer | 0.2 | 13 | 65 |
| 64 busy programs share a worker's machine for 25 s | 0.3 | not replaced | |
| a worker's machine is destroyed | 0.3 | 5 | 30 |
| the link between two log nodes is cut, twice | 0.6, 1.2 | | |
| a log node's disk does 20 operations/s, twice | 2.0, 1.5 | | |
| it does 100 | **2.4**, against an aim of 2 | | |

The first two recoveries were each begun again by a needless takeover, which `52230e5` is meant to prevent.

## Required and measured

| workers | required at one share each | met | what holds |
|---|---|---|---|
| 8 | four workloads | all on quiet hosts; **three** on crowded ones | not `celebrity` on the crowded ones |
| 32 | four workloads | **three** on quiet hosts; **two** on crowded ones | `celebrity` only on a third of the graph; `purge` only on the quiet ones |
| 250 | `steady` and `flash-sale` | **neither** | `steady` on the full graph, at two thirds of the traffic. `flash-sale` missed there too, for 2 s |
| 250 | CPU per worker at most twice that at 8 | 1.0 to 1.3 times, **in runs that did not hold** | |
| 931, of 1,000 nodes | the largest load that holds | **none was found**, in three tries | |

## The machines

They were virtual AMD EPYCs with 4 GiB a core, on hosts with other tenants. Their network is a tunnel
that runs on each machine's own cores. Machines of one cluster differ in speed by over two times.
Whole clusters differ too: the same load generator took 2.1 cores on the *quiet* hosts, and 3.4 on the
*crowded* ones an hour later. That is most likely why the later commit has the worse verdicts at 8 and 32. On a third
set of machines we ran the two workloads that had missed, old and new alternately, at one share each
(`bench-fleet load WORKLOAD --seconds 45 --writers-per-client 1`). All eight runs met the limits, and
no checked row was wrong. They are short, and are not in `fleet.csv`.

| send to visible p50 / max, s | `9eade82` | `2b212ce` |
|---|---|---|
| `celebrity` on 8 workers | 0.98 / 1.96, 1.08 / 1.85 | 0.77 / 1.41, 0.82 / 1.53 |
| `purge` on 32 | 0.54 / 1.36, 0.52 / 1.27 | 0.55 / 1.61, 0.44 / 1.24 |

| workers | spares | log machines | load machines | relays, on the load machines | stores | loading until serving |
|---|---|---|---|---|---|---|
| 8 | 0 | 3 × 2 cores | 1 × 8 cores | 0 | on the log's | 59 s |
| 32 | 0 | 3 × 2 cores | 4 × 8 cores | 4 | on the workers' | 88 s |
| 250 | 2, later 16 | 3 × 8 cores | 16 × 8 cores | 16 | on the workers' | 101 s |
| 931 | 2 | 3 × 8 cores | 64 × 8 cores | 64 | on the workers' | 184 s |

There was one replica, with `--snapshot-interval 600`. Loading includes making the graph, and compiling
the kernels on every machine. Clients have no cache, so there is no hit rate. From 250 on, each load
machine also read a few hundred ids a second between and during runs, since this network drops a link
that idles.

## The runs

Each was made once, and those of one commit and size followed each other on one cluster:

```sh
graphtide-lab bench-fleet load WORKLOAD --shares WORKERS --rate 0.667x --read-rate 0.667x ...
```

They last 60 s, but for the two of `steady` at `9eade82`, with 40 s. From 250 on they had
`--writers-per-client 8`. Cores and memory are of a worker's whole machine, from `/proc`. Misses are in bold.

| workers, commit | workload | of a share: updates, reads | holds | ack p99, ms | read p99, ms | visible p50 / max, s | stale reads | cores: mean, busiest | MB/s in | GiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 8, quiet, `9eade82` | `steady` | 1, 1 | yes | 98 | 40 | 0.2 / 0.6 | 0 | 0.38, 0.53 | 4 | 1.9 |
| | `flash-sale` | 1, 1 | yes | 108 | 40 | 0.2 / 0.6 | 0 | 0.38, 0.50 | 4 | 1.9 |
| | `purge` | 1, 1 | yes | 108 | 41 | 0.2 / 0.7 | 0 | 0.39, 0.45 | 4 | 1.9 |
| | `celebrity` | 1, 1 | yes | 109 | 65 | 0.7 / 1.9 | 0 | 0.58, 0.71 | 36 | 1.9 |
| 8, crowded, `a85ceb8` | `steady` | 1, 1 | yes | 122 | 45 | 0.4 / 0.7 | 0 | 0.52, 0.56 | 4 | 1.9 |
| | `flash-sale` | 1, 1 | yes | 123 | 45 | 0.4 / 0.8 | 0 | 0.51, 0.57 | 4 | 1.9 |
| | `purge` | 1, 1 | yes | 123 | 46 | 0.3 / 1.2 | 0 | 0.49, 0.60 | 4 | 1.9 |
| | `celebrity` | 1, 1 | no | **564** | 82 | 2.0 / 3.5 | **131,846** | 0.69, 0.79 | 27 | 1.9 |
| 32, quiet, `9eade82` | `steady` | 1, 1 | yes | 112 | 49 | 0.5 / 1.1 | 0 | 0.38, 0.53 | 11 | 2.5 |
| | `flash-sale` | 1, 1 | yes | 111 | 49 | 0.5 / 0.9 | 0 | 0.37, 0.52 | 11 | 2.5 |
| | `purge` | 1, 1 | yes | 110 | 49 | 0.5 / 1.4 | 0 | 0.36, 0.51 | 10 | 2.5 |
| | `celebrity`¹ | 1, 1 | no | **2,159** | 73 | 3.8 / 6.8 | **991,369** | 0.55, 0.77 | 42 | 2.6 |
| 32, quiet, `f8f9e90` | `celebrity`² | 1, 1 | yes | 109 | 65 | 0.7 / 1.6 | 0 | 0.50, 0.76 | 46 | 1.4 |
| 32, crowded, `a85ceb8` | `steady` | 1, 1 | yes | 150 | 72 | 0.7 / 1.4 | 0 | 0.64, 0.73 | 11 | 2.4 |
| | `flash-sale` | 1, 1 | yes | 149 | 85 | 0.7 / 1.4 | 0 | 0.63, 0.70 | 11 | 2.4 |
| | `purge` | 1, 1 | no | 171 | 76 | 0.8 / 2.8 | **18,477** | 0.63, 0.74 | 11 | 2.5 |
| | `celebrity`¹ | 1, 1 | no | **2,203** | **122** | 5.7 / 10.4 | **967,403** | 0.66, 0.77 | 25 | 2.5 |
| 250, `696e446` | `steady` | 0.4, 0.4 | yes | 118 | 77 | 0.6 / 1.9 | 0 | 0.35, 0.52 | 17 | 3.1 |
| | `steady` | 0.67, 0.67 | yes | 121 | 84 | 0.6 / 1.1 | 0 | 0.43, 0.64 | 25 | 3.2 |
| | `steady`¹ | 1, 1 | no | **1,994** | 91 | 1.6 / 4.7 | **2,965,145** | 0.44, 0.71 | 30 | 3.1 |
| | `flash-sale` | 1, 1 | no | **552** | 96 | 1.4 / 3.0 | **960,704** | 0.49, 0.70 | 30 | 3.2 |
| | `steady`³ | 1, 1 | no | **500** | 96 | 1.2 / 3.0 | **561,723** | 0.51, 0.76 | 33 | 3.3 |
| | `flash-sale`³ | 0.67, 0.67 | no | 162 | 87 | 0.6 / 2.4 | **33,393** | 0.42, 0.61 | 23 | 3.3 |
| 931, `936ee0d` | `steady`¹ ⁴ | 0.13, 0.13 | no | **2,635** | **162** | 0.8 / 5.4 | **454,056** | 0.42, 0.65 | 12 | 3.6 |
| | `steady` | 0.13, 0.005 | no | **275** | 85 | 0.7 / 2.0 | **116** | 0.40, 0.60 | 13 | 3.6 |
| | `flash-sale`⁵ | 0.1, 0.005 | no | **3,379** | 89 | 0.7 / 8.0 | **886** | 0.37, 0.54 | 9 | 3.7 |

1. Writes were refused. Of those offered, 85% and 54% were saved at 32, 95% at 250, and 97% at 931.
2. With `--scale 0.33`: a third of the graph, and all the traffic.
3. After the 16 slowest machines had given their assignments to spares. No other run left a machine out.
4. The cluster's first writes held up its windows for about 4 s, twice. We have ruled out two causes, and
   [suspect fresh memory](../chores-in-slices.md#the-stalls-on-the-first-writes-at-931-workers). From the 15th second on, no read was stale and no write refused.
5. The load generator fell behind, by nearly all of that acknowledgement time and of the worst lag. Some
   of its hosts kept it waiting for 2.8 of its cores.

[fleet.csv](../../benchmarks/results/fleet.csv) has all 77 runs, with those of earlier commits. In 56 of
them the oracle checked 574,851 rows, 30,840 of those at 931 workers, and none was wrong. In none was a
stale row unmarked, or did a position go backwards. The hosts' own figures are somewhat higher: just
after the second run at 931, the median machine had been 56% busy for half a minute, and held 98% of its
memory, page cache included.

## Why it does not hold

- **A replica goes at the pace of its slowest machine.** In these runs a window had six rounds, and each waits for
  everyone. At 250 and a full share, the median machine was busy or kept waiting by its host 45% of the
  time, and the worst 82%. Replacing the 16 worst did little: others were then as bad.
- **Bytes cost the core.** At 50 MB/s, the tunnel, the kernel and the host took half of a slow machine,
  and the dataflow got less than a quarter. Bytes grow with the fleet, since a listing's followers are on
  more workers: a share is 4 MB/s at 8, 11 at 32 and 33 at 250. The model of that time gave 58 at 1,000.
- **`celebrity` makes nearly every window dense**: 2 s and 80 MB each way at 32, with or without reads.
- **At 931 it was pauses, and not the rate.** The mean machine was 40% busy. But the lag was 0.7 s at the
  median, and neared 2 s every 20 s, when an audit stopped the replica for about half a second. The stale
  reads of the last two runs all came within 3 s of one. In each, a turn of snapshots also held a worker up
  for 0.55 s, and in the first of them the log once took 1.3 s to acknowledge.
- **Reads that touch 200 of 931 machines** missed 100 ms at 5M ids a second, and met it at 186,000. We
  tried nothing in between.
- **Memory** ends the graph at about one share each: the fullest machine reached 3,818 of 3,983 MiB.
  Workers have since begun to [keep a reserve](../../docs/memory.md), so that run would now need larger machines.

[The journal](../on-real-machines.md) has what we tried.

![CPU, bytes and memory for each worker, measured and modelled](scaling.png)

The model is the present one. These runs are from before rows were sent as differences, so they have more bytes.

## Events

![Lag, stale and failed reads, and CPU in each second](scaling-events.png)

The celebrity and the loss are one run of `steady` with `--celebrity-at`. At 931 it had 186,000 updates
and 5M ids a second (`936ee0d`), and at 250 two thirds of a share (`696e446`).

| | 931 workers | 250 workers |
|---|---|---|
| **A celebrity gets new features**: followers | 23.3M | 6.25M |
| worst lag; the last stale read is after | 3.6 s; 6 s | 2.2 s; 3 s |
| **A worker's machine is destroyed**: a spare has its assignment after | 17 s | 6 s |
| the replica publishes again after | 46 s | 22 s |
| reads that fail meanwhile (the rest are marked stale) | 5% | 14% |
| writes are refused for | 13 s | 7 s |
| answers checked | **no**: our time on the machines ran out | 10,913, all right |

At 931 the log suffered too. While the log readers replayed 3.5M batches, the sequencer changed three times,
the log's nodes dropped their connections to each other once, and acknowledgements took up to 8.6 s. The
lag also reached 3 s at second 86, for a reason that we did not find. A second replica is meant to hide a
lost machine, but was not tried at these sizes.

**The flash sale** at 931 put about 47,000 updates a second on three vertices, which moved every 15 s. The
median lag stayed at 0.7 s, and the busiest machine was no busier than without it. The worst lag in the
plot is the late generator's.
