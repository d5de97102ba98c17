# Runs on one machine

Every series of runs up to `7adf3aaf`, the last commit of 0.1.0, the newest first. "This version" and "this release" mean that commit.
[Performance](../../docs/performance.md) has the current figures.

The standard rig has ten cores, 2.4 million vertices, 48 million edges and 320,000 ids read a second.
**This version has no rated load yet**: that takes all four workloads for ten minutes. At 600,000 updates a second,
log included, [none of the four held that long](#ten-minutes-at-600000), on a machine and a disk that two rigs shared.
For one minute, all four held 480,000 with TLS.

Until it has one, plan for **100,000 updates a second**. With the previous version, the slowest machine that we tried held that
[for an hour of faults](soaks.md#the-result) (`graphtide-lab soak --rate 100k`; [each minute](../../benchmarks/results/soak/100k.csv)),
and an EPYC held [twice as much](#ten-minutes). The slowest did not. Those runs had no TLS.

[benchmark.md](../../docs/benchmark.md) describes the rig, the workloads, and what it takes for a run to hold. A run's
command is `graphtide-lab bench` and the words given. [Another page](many-machines.md) has the runs on many machines.

## The machines

- **An EPYC** is a new virtual machine with 32 AMD EPYC CPUs and 125 GiB. It runs nothing else, but its
  host has other tenants, and its speed varies by up to 30%. A **paired** run shares it with a second
  rig, under `taskset -c 0-15` and `taskset -c 16-31`, and is slower for that.
  Those used for the threaded worker were of the third generation (Zen 3), which has no AVX-512.
- **The Xeon** is the 32-core virtual machine at 2.6 GHz on which the earlier versions were developed. Other work shares it.

## What this release's fixes cost

`celebrity --rate 480k --tls --seed 1` ran for 60 s on one EPYC, at `4293658` and at `483d996` alternately, three times each. In both, the clients were
given the write token by hand, so that their writes pass [the log's proxies](../../docs/security.md#the-logs-proxies). The admin token, which the benchmark uses otherwise, goes round them.

| commit | holds | ack p50, ms | ack p99, ms | read p99, ms | visible p50, s | the log's cores | the worker's cores | peak MiB |
|---|---|---|---|---|---|---|---|---|
| `4293658` | **no**, yes, yes | 83, 69, 70 | **1,189**, 115, 119 | 18.8, 10.1, 9.9 | 0.89, 0.62, 0.63 | 1.43, 1.21, 1.15 | 5.5, 5.5, 5.6 | 3,651, 3,509, 3,507 |
| `483d996` | yes, yes, **no** | 69, 75, 78 | 155, 169, **259** | 10.0, 10.4, 10.5 | 0.59, 0.65, 0.70 | 1.43, 1.60, 1.63 | 5.2, 5.5, 5.5 | 3,509, 3,534, 3,558 |

In the first run of `4293658`, the machine's CPUs waited 128 s for the host's, and reads were stale. Against its other two, the fixes cost 0.2 to 0.5 of a core
in the log, and 35 to 145 ms in the p99 of acknowledgements. That took one run over the limit of 250 ms. No answer was wrong in any run.

After further fixes, the same was run with the admin token, again alternately:

| commit | holds | ack p99, ms | read p99, ms | peak MiB |
|---|---|---|---|---|
| `4293658` | yes, yes, yes | 109, 111, 115 | 9.5, 9.5, 9.6 | 3,489, 3,516, 3,505 |
| `1bbb116` | yes, yes, yes | 158, 167, 169 | 10.5, 9.8, 9.9 | 3,526, 3,497, 3,497 |

So about 55 ms of that p99 was not the proxies' doing. We have not found which fix cost it. With nearly all of the fixes, it was less:

| commit | holds | ack p99, ms | read p99, ms | applying a window, ms | its share of a snapshot, ms | peak MiB |
|---|---|---|---|---|---|---|
| `4293658` | yes, yes, yes | 114, 111, 112 | 9.9, 9.3, 9.6 | 71, 62, 64 | 5.6, 4.9, 4.9 | 3,508, 3,488, 3,504 |
| `535bb6a8` | yes, yes, yes | 121, 136, 137 | 9.7, 9.7, 9.3 | 81, 84, 76 | 10.3, 10.6, 12.1 | 3,573, 3,576, 3,526 |

In the medians, the fixes cost 23 ms in the p99 of acknowledgements, 23 ms in applying a window and saving snapshots, and 2% more memory.
The graph's [running checksums](../bugs/spoiled_snapshot_outlives_its_audit.md) add work to both of those steps.

## The latest runs

These are of `1a6df3f`, on two Zen 3 machines. Of the later changes, only the runs above have been measured on this rig.
**Every run was paired**, so two logs and six snapshot stores shared one disk.
We wrote to most of each machine's memory first, since [cold memory](../why-acknowledgements-failed.md) slows the log.
Each run has its row in [runs-threaded.csv](../../benchmarks/results/runs-threaded.csv). In these 32 runs, those of older versions
included, no checked row was wrong, no stale row was unmarked, and no position went backwards.

| what | required | measured | met |
|---|---|---|---|
| four workloads for ten minutes | all hold | none holds at 600k. Lower rates were not tried | **no** |
| against `86ecb11` | twice its load | for 60 s of `celebrity`, 600k held in the one run; `86ecb11` held 375k in two of three | **not shown** |
| with TLS | 80% of the rated load | all four hold 480k for 60 s | for 60 s, at 80% of 600k |
| peak memory at width 16 | 5 GiB | 3.9 GiB in ten minutes at 600k; 4.5 GiB in 60 s at 1M | yes |
| peak memory at widths 64 and 128 | 9 and 14 GiB | 5.6 and 11.8 GiB | for 24 s |
| width 64 | no slower than `ea0779a` | 0.96 to 1.08 times its median lag in five pairs. On a busy host, reads failed in one run, and another saved 15% less | on a quiet host |
| width 128 | the same | 1.05 to 1.26 times its median lag in five pairs | **no** |
| workers of one core | the same | 1.04 to 1.14 times its median lag in three pairs | **no** |

### Ten minutes at 600,000

`WORKLOAD --rate 600k --seconds 600`. The first two ran side by side, and then the last two. Nothing was repeated.

| workload | rate | TLS | seconds | holds | ack p99, ms | read p99, ms | visible p50 / p99 / max, s | stale reads | peak MiB |
|---|---|---|---|---|---|---|---|---|---|
| `celebrity` | 600k | off | 600 | **no** | **1,752** | **24.5** | 0.81 / 3.12 / 6.46 | **96,871** | 3,969 |
| `purge` | 600k | off | 600 | **no** | **1,408** | **31.1** | 0.73 / 2.61 / 4.21 | **56,163** | 3,982 |
| `steady` | 600k | off | 600 | **no** | **350** | 9.7 | 0.65 / 1.18 / 2.07 | 0 | 3,747 |
| `flash-sale` | 600k | off | 600 | **no** | **346** | 9.8 | 0.65 / 1.13 / 2.39 | 0 | 3,765 |

`steady` and `flash-sale` missed only the 250 ms for acknowledgements. Their slow seconds mostly came in the same half
minutes, while the host took almost no CPU from the machine. The disk wrote 470 MiB/s on average, and was busy 61% of
the time. **With a machine to itself, `steady --rate 600k --seconds 300` holds** at `78b0ab2`, in our one run. Acknowledgements had a p99 of 110 ms, and of over 200 ms in only
one second. Reads had 9.3 ms, the slowest write was visible in 1.25 s, and no read was stale. The disk wrote 233 MiB/s, and was busy 29% of the time.
That points to the shared disk, though the machine, the commit and the length differ too.

`celebrity` and `purge` fell behind together in their first four and a half minutes. After that, no write took more than 1.6 s to
become visible. The machine's CPUs waited 848 s in all for the host's during that pair, against 11 s during the other.

### One minute

`WORKLOAD --rate RATE`, with `--tls` where it says so. The first four ran on one machine, and the rest on that of the ten-minute runs.

| workload | rate | TLS | seconds | holds | ack p99, ms | read p99, ms | visible p50 / p99 / max, s | stale reads | peak MiB |
|---|---|---|---|---|---|---|---|---|---|
| `steady` | 1,000k | off | 60 | **no** | **5,132** | 11.8 | 1.63 / 6.26 / 7.22 | **10,421** | 4,612 |
| `celebrity` | 1,000k | off | 60 | **no** | **4,164** | 11.8 | 1.54 / 5.13 / 6.04 | **85** | 4,083 |
| `celebrity` | 800k | off | 60 | **no** | **1,540** | 11.2 | 1.08 / 2.83 / 3.67 | **3,298** | 4,114 |
| `purge` | 800k | off | 60 | **no** | **1,380** | 19.3 | 0.95 / 2.51 / 3.76 | **516** | 3,883 |
| `celebrity` | 600k | off | 60 | yes | 150 | 10.1 | 0.72 / 1.19 / 1.32 | 0 | 3,593 |
| `steady` | 600k | off | 60 | yes | 161 | 10.0 | 0.67 / 1.12 / 1.27 | 0 | 3,595 |
| `celebrity` | 480k | on | 60 | yes | 215 | 10.6 | 0.70 / 1.18 / 1.54 | 0 | 3,547 |
| `purge` | 480k | on | 60 | yes | 221 | 13.1 | 0.62 / 0.95 / 1.16 | 0 | 3,541 |
| `steady` | 480k | on | 60 | yes | 127 | 10.0 | 0.59 / 0.88 / 1.01 | 0 | 3,479 |
| `flash-sale` | 480k | on | 60 | yes | 124 | 10.2 | 0.59 / 0.87 / 1.00 | 0 | 3,478 |

`86ecb11` ran `celebrity` for 60 s at two rates side by side, before, between and after the ten-minute runs.

| `86ecb11` | holds | visible p50, s | worst, s | read p99, ms | stale reads |
|---|---|---|---|---|---|
| 300k | **no**, yes, yes | 1.09, 1.06, 1.01 | 2.08, 1.77, 1.78 | 19.9, 17.5, 14.3 | **43**, 0, 0 |
| 375k | **no**, yes, yes | 1.21, 1.15, 1.14 | 2.04, 2.08, 1.96 | **20.3**, 16.2, 15.8 | 0, 0, 0 |

At 600k, `celebrity` had about two thirds of the median lag that `86ecb11` had at 300k.

### Wide models, and workers of one core

`ea0779a` and `1a6df3f` ran at the same time, for 24 s, and changed sides for the second round. There was no time for a third, and
the host was busy during the second. The loads are at the edge of what the rig can do: only one of the twelve runs held, of `ea0779a`.

| command | version | visible p50, s | read p99, ms | failed reads | refused writes | largest worker, MiB |
|---|---|---|---|---|---|---|
| `steady --width 64 --rate 100k` | `ea0779a` | 1.49, 3.62 | 21, 88 | 0, 0 | 0, 101 | 5,623 |
| | `1a6df3f` | 1.47, 3.66 | **112**, 67 | **626**, 0 | 0, **1,562** | 5,759 |
| `steady --width 128 --rate 24k` | `ea0779a` | 2.06, 1.84 | 28, 32 | 0, 0 | 0, 0 | 12,065 |
| | `1a6df3f` | 2.58, 2.01 | **111**, 45 | **25**, 0 | **46**, 0 | 12,103 |
| `celebrity --workers 8 --cores 1 --rate 300k` | `ea0779a` | 1.21, 1.31 | 17, 32 | 0, 0 | 0, 0 | 1,386 |
| | `1a6df3f` | 1.26, 1.49 | 17, 32 | 0, 0 | 0, 0 | 1,309 |

We did not record why those reads failed. `1a6df3f` refuses reads when it is overloaded, which `ea0779a` did not.

We repeated this at `16d673d`, on a quieter EPYC, with both versions side by side and the same seed. **No read failed, and no write was refused.**
To see whether [holding reads to a share of the cores](../too-many-reads.md#keeping-windows-fresh) lengthens their tail, we also ran without it, with the two widths side by side. It does not.

| command | version | visible p50, s | read p99, ms | runs that hold |
|---|---|---|---|---|
| `steady --width 64 --rate 100k` | `ea0779a` | 1.38, 1.25, 1.38 | 17, 18, 18 | 1 of 3 |
| | now | 1.39, 1.35, 1.33 | 16, **22**, 19 | 0 of 3 |
| | now, reads never held back | 1.23, 1.31, 1.29 | **25**, **21**, 18 | 0 of 3 |
| `steady --width 128 --rate 24k` | `ea0779a` | 1.02, 0.81, 0.88 | 20, 16, 16 | 2 of 3 |
| | now | 1.09, 0.86, 0.97 | **24**, 18, 17 | 2 of 3 |
| | now, reads never held back | 0.79, 1.00, 0.97 | 16, 20, 17 | 3 of 3 |
| `celebrity --workers 8 --cores 1 --rate 300k` | `ea0779a` | 1.20 | 17 | 0 of 1 |
| | now | 1.30 | 17 | 0 of 1 |

Width 64 lags as much as it did. Width 128 lagged 5 to 10% more in all three pairs, and workers of one core 8% more in the one pair. We have not found why.
Only these figures were kept, so these runs have no rows in the file.

At [lighter loads on smaller machines](../seventeen-machines.md#waking-fewer-helpers), the present code lagged no more than `ea0779a` at width 128, and no read failed.

## Earlier: the first worker of eight cores

Each figure is from a single run, alone on a Zen 3, and has its row in [runs-threaded.csv](../../benchmarks/results/runs-threaded.csv).

| what | required | command and commit | measured | met |
|---|---|---|---|---|
| four workloads, ten minutes | twice the old load | [below](#ten-minutes-with-one-worker) | one of three holds at 1M. For 45 s of `celebrity`, `86ecb11` held 400k in two runs of two, and 500k in one of two | **no** |
| 2 workers of 4 cores | 1.5 times the old load | `celebrity --rate 750k --workers 2 --cores 4`, `54e54ad` | no stale read in 60 s, but the acknowledgements' p99 was **286 ms** | **no** |
| width 64 | four workloads hold | `--width 64 --rate 100k`, 24 s, `dda1297` | only `purge` holds | **no** |
| width 128 | `steady` and `flash-sale` hold | `--width 128 --rate 24k`, 24 s, `dda1297` | none of the four holds | **no** |
| peak memory at widths 64 and 128 | 9 and 14 GiB | the same runs | 6.1 and 12.6 GiB | for 24 s |
| peak memory at width 16 | 5 GiB | the ten-minute runs; the next row's run | **9.4 GiB**; 4.2 GiB in 60 s, after the fix below | not shown |
| a killed worker is fresh after its restart | 10 s | `steady --rate 400k --fault worker`, `54e54ad` | 4.3 s | yes |

The wide runs that failed had stale reads, all marked.

### Ten minutes with one worker

`WORKLOAD --rate RATE --seconds 600`, at `ce8b8e8`.

| workload | rate | holds | ack p99, ms | read p99, ms | visible p50 / p99 / max, s | stale reads | peak MiB |
|---|---|---|---|---|---|---|---|
| `celebrity` | 1.2M | no | 221 | 9.3 | 0.76 / 1.54 / 2.23 | **2,331** | 8,942 |
| `flash-sale` | 1M | yes | 223 | 9.3 | 0.66 / 1.25 / 1.92 | 0 | 8,187 |
| `purge` | 1M | no | **466** | 8.7 | 0.65 / 1.21 / 1.99 | 0 | 8,609 |
| `steady` | 1M | no | **386** | 9.6 | 0.73 / 1.48 / 1.94 | 0 | 9,597 |

`ce8b8e8` kept each snapshot's copy in memory until Python's collector ran. That is fixed.
[The journal](../why-acknowledgements-failed.md) has the causes of slow acknowledgements that we have found since.

### What has no recorded run

We have withdrawn a higher rate for `celebrity`, from one run on a newer EPYC. Its output was not kept, and on a busier
machine of that kind it did not hold again. The figures for the highest rate of reads, a lone write and the threads'
efficiency are gone too, for want of their output. Two of them were misses: eight cores sped a window up by less than the six
times required, and in `flash-sale` the busiest thread was more than 1.25 times as busy as the mean.

These runs had no TLS, which then took reads off their own threads. It [no longer does](../one-read-path.md).
[The journal](../one-graph-for-all-cores.md) has the design, and what a worker of one core gained and lost.

## Earlier: workers of one core

Up to `86ecb11` a worker had one core, and the standard rig had eight of them. All four workloads held for
ten minutes at 200,000 updates a second, log included. That was the rated load, and is the one meant in this section.
`celebrity`, the worst, held 400,000 for a minute in three runs of three, but
[not for ten](#ten-minutes), and nor did it hold 300,000 for ten. The 300,000 and 500,000 that we published
earlier came from runs of a minute.

Unless it says otherwise, a figure here is from one run of `936ee0d`, alone on an EPYC.

### Required and measured

| what | command | required | measured | met |
|---|---|---|---|---|
| rated load | [below](#ten-minutes) | 120,000 updates/s | 200,000 | yes |
| four workloads at one share, 12,000 updates/s | `WORKLOAD --seconds 600`, `72d9d6a`, paired | all hold | all hold. Since then they were run only at the rated load | yes |
| reads | `steady --read-rate 2M` | 2M ids/s, p99 20 ms | 2.0M, 14.3 ms | yes |
| peak memory per worker | the same; any run of `936ee0d` | 2 GiB | 1.42 GiB; 1.67 | yes |
| loading 8 shares until fresh | any run of `936ee0d` | 60 s | 13 to 26 s | yes |
| busiest worker over the mean | `flash-sale --rate 200k --seconds 600`, paired | 1.25 | 1.03, but **1.31 in the worst 3 s**. `steady`, beside it, had 1.32 | not always |
| a lone write on 8 idle shares | `python -m graphtide_lab.micro.lone_write`, three times; the Xeon, with the log in memory | visible within 100 ms | p50 18 ms, p99 64. The worst of 600 took **111**; on two empty workers and a busy disk, 254 | at p99 |
| an edge change on a celebrity | `python -m graphtide_lab.micro.fan_out`; counters, on 8 workers | no dearer with more followers | 3 deltas and 8 to 11 rows sent, from 1,000 followers to 1,000,000 | yes |

Faults were at the whole rated load, `steady --rate 200k`, and each node stayed down for 12 s.

| fault | and the options | required | measured |
|---|---|---|---|
| a worker, two replicas | `--replicas 2 --fault worker --fault-at 20` | no failed read, no stale row, read p99 100 ms | none, none, 12 ms |
| a worker, one replica | `--fault worker --fault-at 28` | fresh within 10 s of its restart | 4.2 s |
| the same, with an empty disk | and `--fault-by wipe`, paired | 30 s | 5.3 s |
| the sequencer | `--seconds 35 --fault sequencer`, paired | writes again within 2 s | 0.71 s |
| a shard's leader | `--seconds 35 --fault shard-leader`, paired | 2 s | 0.74 s |
| the order stream's leader | `--seconds 35 --fault order-leader`, paired | 10 s, and reads answered | 2.04 s. No read failed, and 617 had a row marked stale |
| 600,000 updates/s for 60 s | `overload --rate 300k`; the Xeon, with the log in memory | memory bounded, nothing lost, fresh within 10 s | memory grew 2% in the last third, no wrong row, 3.5 s |

### Ten minutes

`WORKLOAD --rate RATE --seconds 600`, in this order on one machine, with a snapshot every minute. We
stepped down after each failure, and repeated nothing.

| workload | rate | rig | holds | ack p99, ms | read p99, ms | visible p50 / p99 / max, s | stale reads | rows / bytes exchanged per update | peak MiB |
|---|---|---|---|---|---|---|---|---|---|
| `celebrity` | 400k | alone | **no** | 127 | 12.0 | 1.10 / 1.82 / 2.52 | 5,350 | 40 / 1,835 | 1,715 |
| `celebrity` | 300k | alone | **no** | 117 | 11.9 | 0.83 / 1.92 / 2.62 | 15,691 | 51 / 2,353 | 1,664 |
| `steady` | 200k | paired | yes | 128 | 13.6 | 0.71 / 1.37 / 1.81 | 0 | 37 / 1,742 | 1,558 |
| `flash-sale` | 200k | paired | yes | 129 | 14.5 | 0.74 / 1.47 / 1.92 | 0 | 36 / 1,698 | 1,711 |
| `celebrity` | 200k | paired | yes | 127 | 14.2 | 0.86 / 1.30 / 1.52 | 0 | 66 / 3,013 | 1,621 |
| `purge` | 200k | paired | yes | 128 | 16.1 | 0.63 / 0.92 / 1.12 | 0 | 35 / 1,631 | 1,571 |

At 400,000 the worst batch of most ten seconds took 1.6 to 2 s, and four times the lag passed 2 s for a few
seconds. At 300,000 it stayed under 1.7 s for eight minutes, and then reached 2.6 and 2.4 s in two spells.
**We do not know why.** The spells did not keep the snapshots' rhythm. We suspect the host, since `steady`
and `flash-sale`, side by side, also rose and fell together, between 0.9 and 1.9 s. So those two held with
little to spare, and a slower machine may not hold 200,000. Every stale row was marked.

The dataflow's own work does not grow in that time. Over ten minutes of the same stream, a window's rows,
deltas and arcs scanned stayed within 4%, and its CPU time showed no trend (`benchmarks/dataflow.py
--workload celebrity --rate 300000 --window 0.8 --windows 750`, printing each window; `2b212ce`, the Xeon).
Nor does it [in fifty](../soak.md#the-machine-or-the-engine). That leaves the host, or something in the log, the
reads or the snapshots. [The soak](soaks.md) holds at half this rate, and has such spells at the whole.

### The rated load on the Xeon

**The Xeon does not hold 200,000 reliably, even for a minute.** This is `steady --rate 200k --seconds 60`, with
the seeds 11, 12 and 13, alternately, on 16 cores of the otherwise idle machine.

| | `4f72af6` | `a2331df` |
|---|---|---|
| holds | yes, **no**, **no** | **no**, yes, yes |
| send to visible p50, s | 1.00, 1.35, 0.89 | 1.18, 0.94, 0.69 |
| worst, s | 1.89, 2.50, 2.09 | 2.14, 1.85, 1.47 |
| reads with a stale row | 0, 18348, 328 | 904, 0, 0 |

`a2331df` [finds mirrors faster](../soak.md#looking-for-slack), which these runs are too noisy to show, and
[takes less memory with age](../memory-over-hours.md). It has not been measured on an EPYC.

### Against the first version

`celebrity --rate 400k`, alternately on one EPYC. `2fc415e` has the dataflow of `936ee0d`, but for two names.

| | first version, `e8385df` | `2fc415e` |
|---|---|---|
| holds | **no, no, no** | yes, yes, yes |
| send to visible p50, s | 1.87, 1.84, 2.38 | 1.10, 0.99, 0.99 |
| worst, s | 3.24, 2.95, 5.33 | 1.88, 1.72, 1.76 |
| reads with a stale row | 113,789, 112,914, 184,018 | 0, 0, 0 |
| acknowledgement p99, ms | 751, 484, 1,737 | 125, 117, 117 |
| read p99, ms | 18.4, 18.5, 20.6 | 12.1, 11.9, 11.9 |
| server cores used | 9.1, 9.1, 9.1 | 8.4, 8.2, 8.1 |

The first version's third figures are from the machine of the ten-minute runs. They replace the run that
opened the series, which our own time limit cut off before its report. That one ended 3.6 to 5 s behind,
saving about 305,000 updates a second.

### Freshness against load

![Send to visible against the rate of updates, for each workload](freshness.png)

Each run on an EPYC has a triangle and a dot. The coloured ones are of `2fc415e` and `936ee0d`, and the grey of older
versions, except the first. The red line is the promise. Points above 4 s are left out.

### Through celebrities' changes and a flash sale

![Freshness, read latency and CPU in each second](timelines.png)

These are the first 93 s of two of the ten-minute runs. On the left, five vertices with 200,000 followers
each get new features every second, so the burst never ends. On the right, 80,000 updates a second go to
three vertices of one partition, and the sale moves at the dotted lines.

### Peers

The peers ran on ten cores of the Xeon, once each, and were recorded in `b93f3b8`. The first version ran
there too, so compare them with its row; the rows from an EPYC also gain from the machine. The peers
have no log, and either take updates or serve reads. [Their page](../../lab/graphtide_lab/runners/peers/README.md) has
the commands and the other variants. All rows are `steady`.

| | machine | shares | updates/s | ids read/s | visible p50 / p99, s | read p99 | memory in all |
|---|---|---|---|---|---|---|---|
| PyG, recomputing everything | Xeon | 8 | 12,000 | none | 3.5 / 5.1 | | 4.5 GiB |
| PyG on demand, one request at a time | Xeon | 8 | none | 332 | | 930 ms | |
| PyG on demand, 10,000 requests at a time | Xeon | 8 | none | 359,264 | | 1,800 ms | |
| Graphtide, [first version](../baseline.md), `e8385df` | Xeon | 8 | 12,000 | 320,000 | 0.32 / 0.76 | 17 ms | 8 × 1.5 GiB, and the log |
| Graphtide, most reads | EPYC | 8 | 12,000 | 2,000,000 | 0.34 / 0.78 | 14 ms | 8 × 1.4 GiB, and the log |
| Graphtide, rated load | EPYC, paired | 8 | 200,000 | 320,000 | 0.71 / 1.37 | 14 ms | 13.5 GiB |
| Pathway, the most it keeps fresh | Xeon | 0.067 | 102 | none | 1.25 / 1.81 | | 4.9 GiB |
| Graphtide at that size, `b93f3b8` | Xeon | 0.067 | 102 | 2,680 | 0.011 / 0.031 | | 0.27 GiB, and the log |

Recomputing with PyG takes less memory than Graphtide, and on a graph of one share it is fresh within 0.33 s.

### Where the time goes

This section is from the Xeon, by `benchmarks/dataflow.py` of `7adf3aaf`, whose place [`graphtide-lab windows`](../../lab/benchmark.md#windows-alone) has taken.
With `--workload WORKLOAD --rate 400000 --window 0.6` it has no log and no reads, and gives the CPU for each worker and window. Differences of a third mean little.

| ms | `steady` | `celebrity` | `flash-sale` | `purge` |
|---|---|---|---|---|
| agree, route, and change the graph | 38 | 34 | 37 | 30 |
| layer 1: features, lost maxima, outputs | 84 | 94 | 84 | 66 |
| layer 2: rows are sent and received | 90 | 103 | 85 | 60 |
| layer 2: hubs, and publishing | 79 | 69 | 72 | 54 |
| all | 291 | 301 | 277 | 211 |

[The journal](../where-the-time-goes.md) compares an older version's kernels with bare ones: a delta
cost 1.7 times the bare kernel's, and a scanned arc less than half.

Numba compiles 1,200 of the 26,000 lines outside `lab/`, or 5%. By `perf record`, during
`celebrity --rate 300k --seconds 30`, they took 51% of the workers' CPU. The interpreter took 20%, the
operating system 15%, and NumPy 7%. That run, with the log in memory and four cores for its load, missed
the limit on reads.

**Wider models**, by `benchmarks/dataflow.py --shares 2 --rate 3000 --window 0.4 --width N`:

| width | 16 | 64 | 128 |
|---|---|---|---|
| CPU for a window, ms | 14 | 39 | 65 |
| a read, us for each id | 0.6 | 3.1 | 6.2 |
| computing everything again, s | 0.5 | 4.5 | 9.8 |

The whole rig last ran at those widths at `8c69896` (`steady --width N --seconds 30`). Its answers were right,
but **neither width held** at one share per worker, and a worker took 3.7 and 6.3 GiB.

## Moved here from other pages

- Upgrades were run by `graphtide_lab.runners.upgrade` on one machine, from `86ecb11` through `ea0779a` and `32cb6ec`. Those from `4293658` and `3266c08` were tried by hand.
- TLS: the exchange's cost was from `benchmarks/exchange.py` of `7adf3aaf`. It and the benchmark's figures were recorded in `7dffde3`, and the trial of small batches was at `e6f61a5`.
  At 1.25M updates/s the read p99 was 9.5 and 10.1 ms with TLS, and 9.3 and 9.6 without. That of acknowledgements was 252 and 379 ms, against 235 and 153.
- A loader's memory was recorded in `c593241`, a snapshot's size in `28db863`, and a backup's time in `a160170`.
- The run on Ray with its head killed, and the memory of nodes, were recorded in `7dffde3`.
- What relays cost beside workers was from `benchmarks/read_path.py` at `7a46271`. Their third of a core was recorded in `a698114`, without its run.

## Every run

[runs.csv](../../benchmarks/results/runs.csv) has the commit, options, seed and figures of 70 runs with workers of one core, the
failed ones too, and [runs-threaded.csv](../../benchmarks/results/runs-threaded.csv) has those of the threaded worker that this page names. The column `rig` is `alone` or `paired` on an EPYC, or `Xeon`, and `None` means that a run was not
fresh again by its end. In the 70 the oracle checked 182 million rows. None was wrong, no stale row was
unmarked, and no position went backwards. To add a run:

```sh
graphtide-lab bench celebrity --rate 200k --json run.json
graphtide-lab summarise run.json   # a row, less its first three columns
```
