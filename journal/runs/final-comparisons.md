# 0.5.0 against its ancestors, PyG and plain C

Every figure is from a virtual machine with 32 cores of a Zen 3, which ran nothing else. Each sitting had a fresh one.
A was at `8f5d47c4`, shortly before the engine's last changes for speed, and the others at `c895d1fe`. The programs ran by turns, with new seeds and no warm-up runs, and these are all the runs.
In A and B the host stole under 3 s of CPU in any turn. **In no run of Graphtide was a checked row wrong, a stale row unmarked, or a position backwards.**

The rows are in [runs-threaded.csv](../../benchmarks/results/runs-threaded.csv), [pyg.csv](../../benchmarks/results/pyg.csv) and [windows.csv](../../benchmarks/results/windows.csv).
Each version ran under its own benchmark and its own defaults.

## Against the first version

`celebrity --rate 400k`, for 60 s, in A. We chose it because [the first version had run it before](one-machine.md#against-the-first-version).

| | `e8385df`, with eight workers | `8f5d47c4`, with one |
|---|---|---|
| holds | **no, no, no** | yes, yes, yes |
| acknowledgement p99, ms | **1,877, 881, 457** | 109, 107, 108 |
| read p99, ms | 19.5, 19.7, 17.7 | 9.4, 8.6, 8.4 |
| visible p50, s | 2.37, 2.03, 1.69 | 0.46, 0.44, 0.44 |
| visible at worst, s | 4.75, 3.31, 2.84 | 0.75, 0.75, 0.74 |
| reads with a stale row | **187,208, 137,918, 74,917** | 0, 0, 0 |
| server cores used | 9.0, 9.1, 9.1 | 6.0, 5.5, 5.4 |
| the largest worker's peak, MiB | 1,619, 1,598, 1,610 | 1,799, 1,788, 1,777 |

## Against 0.1.0

`steady --rate 1M --tls`, for 60 s, in B.

| | `7adf3aaf` | `c895d1fe` |
|---|---|---|
| holds | yes, yes, yes | yes, yes, yes |
| acknowledgement p99, ms | 137, 183, 136 | 155, 134, 141 |
| read p99, ms | 9.7, 9.3, 10.0 | 12.2, 11.0, 14.1 |
| visible p50, s | 0.88, 0.81, 1.04 | 0.59, 0.52, 0.58 |
| visible at worst, s | 1.89, 1.94, 2.03 | 1.27, 0.97, 1.16 |
| the worker's cores | 5.2, 5.4, 5.2 | 6.0, 5.5, 5.9 |
| server cores used | 7.4, 7.4, 7.4 | 8.2, 7.5, 8.1 |
| the worker's peak, MiB | 4,447, 3,889, 3,910 | 1,767, 1,692, 1,759 |

0.1.0's first run also compiled its kernels, which probably explains its higher peak.

**We had expected 0.1.0 to be overloaded,** since its best published rate was 480,000. It held three times, on less CPU than today's code and with faster reads.
So the step from 480,000 to a million in our documents is no evidence that the engine's throughput doubled on this rig.
What these runs do show is that writes are visible a third sooner, in under half the memory. 0.1.0 is at the edge of the 2 s promise here, and 0.5.0 is not.
Both versions make windows longer when they are short of time, so the cores that they use say little about the most that they can take.
That needs a search for each one's highest rate, on all four workloads, which we did not make.

## Against PyG

`steady` at the base rate, on ten cores, with huge pages for torch. In A, `pyg_recompute steady --seconds 20` ran by turns with `bench steady --seconds 20`.

| | PyG, recomputing everything | Graphtide, which also served 320,000 ids a second |
|---|---|---|
| visible p50, s | 3.61, 3.72, 4.00 | 0.092, 0.082, 0.092 |
| visible p99, s | 4.92, 5.14, 5.43 | 0.150, 0.133, 0.162 |
| read p99, ms | | 6.9, 6.5, 7.1 |
| peak memory, GiB | 4.1, 4.0, 4.0 | 1.5, 1.5, 1.5, and the log |
| rows out of tolerance, of about 2.4M | 1, 0, 1 | 0, 0, 0 |

`pyg_on_demand` failed at once in A, because we had not installed SciPy. So it ran in B, with `--seconds 16 --batches 1 10000`, each time after one of the runs at a million updates a second.

| requests at a time | ids a second | p99, s |
|---|---|---|
| 1 | 408, 426, 449 | 0.66, 0.70, 0.69 |
| 10,000 | 370,206, 310,855, 343,502 | 1.93, 2.08, 1.88 |

Those runs were short: 54 to 77 single requests, and five large batches. In the third, 14,298 of 3.0M answers were out of tolerance, by float32's rounding: the worst error was 1.05e-5.
One check covers both sizes of batch, and is in the larger one's row.

## Against plain C

`windows steady --shares 64 --windows 11 --celebrities 1` and `yardstick 64 0.5 257 257 1`, on 32 cores, in B. The yardstick makes the same graph every time.

| | the yardstick | Graphtide | required |
|---|---|---|---|
| the median window, ms | 30.2, 30.3, 28.4 | 42.0, 42.2, 44.7 | |
| over the yardstick's | | 1.39, 1.39, **1.57** | 1.5 |
| applying updates / layer 1 / layer 2, ms | about 3 / 19 / 7 | 6.2 to 6.7 / 5.1 to 5.5 / 25.7 to 28.0 | |
| a celebrity's window, ms | 210, 210, 214 | 184, 195, 192 | |
| a read, ns for each id | | **402, 392, 392** | 300 |
| peak MiB for each share, with loading and without a snapshot | | **128.2, 128.5, 128.5** | 115 |

[0.4.0 had a ratio of 1.7](quiet-cores.md#windows-at-64-shares), with 47 to 48 ms against 27 to 28. The window is a tenth shorter than that, but the yardstick was also slower on this machine,
and against its earlier times the ratio would be 1.5 to 1.6. So the requirement is about met on a Zen 3, with no margin. On the Zen 5 the ratio was over 2, and we did not measure it again.
Reads and memory are as they were. The yardstick's reads took 2,200 to 2,300 ns, but on 32 threads at once, so they do not compare with ours on one.

## Ten minutes at a million updates a second

`WORKLOAD --rate 1M --tls --seconds 600`, once each, in C. There was time for only three turns, so the last two ran at once, on 16 cores each and one disk.
We called the command through a few lines that also saved its figures before the oracle began, in case that took too long. It never did.

| workload | | stolen, s | holds | ack p99, ms | read p99, ms | visible p50 / worst, s | reads with a stale row | the worker's cores | its peak MiB |
|---|---|---|---|---|---|---|---|---|---|
| `purge` | alone | 5 | yes | 140 | 11.9 | 0.55 / 1.46 | 0 | 5.6 | 1,759 |
| `flash-sale` | alone | 302 | yes | 185 | 19.3 | 0.63 / 2.07 | 0 | 5.7 | 1,849 |
| `steady` | paired | 200, with the next | **no** | **730** | **20.3** | 0.73 / 4.06 | **4,590** | 6.0 | 1,931 |
| `celebrity` | paired | | **no** | **955** | **22.2** | 0.75 / 4.64 | **9,548** | 6.1 | 2,035 |

In all four, no write was refused, no read failed, and the lag did not grow. The servers' peak memory rose by under 1% in the last third.

**So a million is not shown to be the rated load. Pairing was a mistake:** we expected it to hold, as it had for 0.4.0 over one minute, and now cannot tell the engine's part in the misses from the machine's.
Three things point to the machine.

- Both clusters had their worst acknowledgements together, in seconds 11 to 17, with p99s of 2.3 to 3.3 s. Six such seconds are enough to set the p99 of ten minutes.
  In each minute's median second it was 159 to 198 ms. We guess that six log nodes and two fresh snapshots filled the disk's queue, but did not measure the disk.
- Both had stale reads in seconds 2, 3 and 467. But `steady` also had some in second 93, and `celebrity` in 4, 18, 80, 120 to 122, 466, 488 and 489.
- Both had their slowest reads in the second and eighth minutes.

`flash-sale` held narrowly. The read p99 of its median second was, minute by minute, 10, 11, 27, 19, 17, 18, 15, 13, 11 and 12 ms. That does not follow its growing graph, so the stolen CPU is the likelier cause.

## Not run

- `steady` and `celebrity` for ten minutes alone, which would settle the rated load.
- Any rate above a million, in either version.
- GCN and GAT at 60,000 updates a second, and the final code at widths 64 and 128.
