# 0.4.0 on a machine that ran nothing else

Every figure here is from a virtual machine with 32 cores of a Zen 3, which is under half as fast as our Zen 5. There were four sittings, each on a fresh machine:
A at `139cc8fc`, B at `d8b6dd4a`, C at `009a277f` by turns with 0.3.0 (`b777268c`), and D at `03b527a2`. Each run of `bench` has its row in [runs-threaded.csv](../../benchmarks/results/runs-threaded.csv), in order.
The scripts were in `benchmarks/once/` until the commit that added this page. **In no run was a checked row wrong, a stale row unmarked, or a position backwards.**

The host was not always quiet. *Stolen* is the time for which our CPUs waited for the host's, summed over all cores, with loading and checking included.
In A it was 21 s in all. In B it was 9 s during the faults and the second trio of copies, and 2,575 s in the remaining 15 minutes. Only C and D have it for each run.

| required | measured | met |
|---|---|---|
| four copies answer 3.5 times the reads of one | 4.7 and 4.6 times; 1.4 on a busy host | yes, on a quiet host |
| faults of copies: no failed or stale read, and a p99 of 100 ms | none, and 8 to 13 ms | yes, in one run of each |
| 1M updates/s with TLS, four workloads, ten minutes | all four held for 60 s | ten minutes were not tried |
| without `keep`, no slower than 0.3.0 | the standard rig takes a tenth less CPU, but a window at 64 shares is 27% longer | on the standard rig only |
| and no larger | 10% to 18% larger | **no** |
| `within` at 70% of the rate, in 2.2 times the memory | held, in 1.5 times | yes, in one run |
| `latest=20` at width 128 and 100,000 updates/s | none of five runs held. The only one on a quiet host missed just the read p99, with 22 ms | **no** |
| `assuming` 2,000 times a second, with a p99 of 20 ms | 19 ms alone on a quiet host, and 510 ms paired | in one run of three |
| a window within 1.5 times the yardstick's | 1.7 times; 0.3.0 has 1.3 | **no** |
| a read inside the worker in 300 ns | 345 to 409 ns | **no**, on this machine |

## Copies

`python -m graphtide_lab.micro.read_capacity --seconds 10 --copies N`. Each cell has the ids answered in a second, and the cores that the workers used. No row was stale.

| sitting | one copy | two | four | four over one |
|---|---|---|---|---|
| A | 6,059,622; 3.9 | 12,537,856; 7.6 | 28,320,154; 13.7 | 4.67 |
| B | 6,397,542; 3.9 | 12,568,576; 7.5 | 29,503,488; 13.7 | 4.61 |
| B, on the busy host | 4,102,144; 3.5 | 5,684,838; 5.3 | 5,559,910; 7.0 | **1.36** |

The ratio is over four, probably because each copy is asked for a quarter of the 1.2M vertices, and so finds more of them already computed. We did not count that, and it would shrink on a larger graph.
The benchmark reported no lost cores even in the third row, since its meter does not count stolen time.

The faults ran with `steady --shares 4 --replicas 4 --cores 4 --rate 200k --read-rate 1M --seconds 45 --fault worker --fault-for 15`. The last three have TLS and network namespaces, and their p99 was 13 ms before the fault too.

| fault | read p99 through it, ms | in its first second | in the worst second after it |
|---|---|---|---|
| `--fault-by kill` | 8.5 | 17 | 32 |
| `--fault-by pause` | 10.4 | 35 | 11 |
| `--fault-by wipe` | 10.0 | 17 | 11 |
| `--victims 2` | 9.2 | 34 | 26 |
| `--handicap stall` | 8.5 | 31 | 9 |
| `--handicap slow` | 9.1 | 35 | 10 |
| `--handicap delay` | 13.0 | 12 | 16 |
| `--handicap cut` | 13.0 | 37 | 14 |
| `--handicap cut-from-log` | 12.9 | 12 | 14 |

## A million updates a second

`steady --rate 1M --tls`, in sitting C, in this order:

| version | stolen, s | holds | ack p99, ms | read p99, ms | visible p50, ms | the worker's cores | its peak MiB |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 0 | yes | 152 | 9.8 | 586 | 6.34 | 1,655 |
| 0.4.0 | 1 | yes | 137 | 11.4 | 569 | 5.86 | 1,922 |
| 0.3.0 | 195 | **no** | **254** | **20.1** | 1,076 | 5.69 | 1,760 |
| 0.4.0 | 54 | yes | 171 | 17.5 | 798 | 6.11 | 2,070 |
| 0.3.0 | 0 | yes | 143 | 10.0 | 581 | 6.31 | 1,648 |
| 0.4.0 | 1 | yes | 139 | 10.9 | 531 | 5.54 | 1,811 |

So 0.3.0 held this rate already. In A, `steady` held alone, and the other three held paired. We had expected a miss, so `celebrity` also ran at 500,000, and held. No higher rate was tried.

The worker is 160 to 310 MiB larger. [Its caches](../state-by-use.md) should explain about 50 of that. We did not find the rest, so we cannot say whether times have any part in it.

## Windows at 64 shares

`windows steady --shares 64 --windows 11 --celebrities 1` and `yardstick 64 0.5 257 257 1`, in sitting C, in this order. The two versions time reads differently: 0.4.0 reads after every window.

| program | seed | stolen, s | median, ms | layer 1 / layer 2 | celebrity, ms | read, ns | MiB a share |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 1147047340 | 1 | 37.1 | 4.5 / 22.0 | 194 | 627 | 121.7 |
| 0.4.0 | 2137269487 | 0 | 48.2 | 6.6 / 29.4 | 187 | 367 | 128.5 |
| yardstick | | 0 | 28.1 | | 185 | | |
| 0.3.0 | 569702220 | 86 | 75.4 | 12.7 / 40.9 | 264 | 1,200 | 121.7 |
| 0.4.0 | 3565442024 | 34 | 48.2 | 7.1 / 29.0 | 214 | 409 | 126.9 |
| yardstick | | 0 | 27.4 | | 200 | | |
| 0.3.0 | 1519736564 | 0 | 37.5 | 4.0 / 23.6 | 169 | 796 | 119.6 |
| 0.4.0 | 649933021 | 1 | 46.6 | 6.9 / 28.5 | 204 | 345 | 128.2 |
| yardstick | | 0 | 27.9 | | 205 | | |

Nearly 9 of the 10 ms that were lost are in the two layers, which now keep their caches up to date. That is probably the price of the faster reads. But 0.4.0 also times windows 101 to 111, and 0.3.0 windows 3 to 13.

## The latest 20, at width 128

`steady --latest 20 --width 128 --rate 100k`. The worker's peak was 5.6 to 5.9 GiB.

| sitting | stolen, s | updates saved a second | ack p99, ms | read p99, ms | the load's own lateness, p99 | stale reads | failed reads |
|---|---|---|---|---|---|---|---|
| A, paired | 1 at most | 100,000 | 131 | **22.2** | 3.0 | 0 | 0 |
| B | some of 1,050 | **70,088** | **2,609** | **181** | 24.1 | **84,195** | **591** |
| C | 343 | **67,267** | **2,583** | **132** | 16.1 | **155,198** | **27** |
| D | 360 | **71,926** | **3,152** | **286** | 36.2 | **138,740** | **3,186** |
| D | 90 | 100,000 | **453** | **64** | 3.6 | **7,012** | 0 |

In A the worker used 6.0 of its 8 cores, and was in a window for 84% of the time: 189 ms in the last layer and 88 ms applying updates, of 338. So this rate leaves a Zen 3 little slack.

We repeated the run in the hope of a quiet host, and never had one. **That may be no accident.** In C nothing was stolen in the three minutes before this run, and the stealing went on for some minutes after it. B looks the same.
This run uses more memory than any other, and may set off work on the host. We could not see that from inside, and A speaks against it. It should be repeated on another kind of machine.

## Assuming

`steady --assuming N`. The latencies are of those reads alone.

| sitting | N | p50, ms | p99 | worst | sent late, p99 | failed | the mean window, ms |
|---|---|---|---|---|---|---|---|
| A, paired with the run above | 2,000 | 5.3 | **510** | 2,583 | 2.9 | 0 | 91 |
| B, on the busy host | 2,000 | 1,752 | **3,733** | 3,895 | 490 | **43,309** | 154 |
| B, likewise, and paired | 1,000 | 17 | **390** | 702 | 47 | 0 | 212 |
| B, with `desk.SHARE_OF_TIME` at 0.8 | 2,000 | 5.4 | **171** | 1,052 | 2.6 | 0 | 131 |
| C, nothing stolen | 2,000 | 4.9 | 18.9 | 46 | 2.0 | 0 | 68 |
| C, nothing stolen | 1,000 | 4.6 | 9.5 | 33 | 1.8 | 0 | 40 |

The third row's partner was plain `steady`, which missed too, with a read p99 of 50 ms.

After A we guessed that questions had reached their limit of half the event loop's time. Raising it did not meet the aim, though the host may still have been busy, so we left it.
These reads share the interpreter with the windows, and twice as many make a window 1.7 times as long. One that comes during a publication goes to the slow thread, and may wait for a window.
Publishing took about 4% of the time, so that could set the p99. We did not count them. [Answering on the read threads](../overlays.md#where-to-answer) would remove the contention.

## On the quiet Zen 5

Afterwards, at `a4d9350c`. No checked row was wrong, and no read failed or was stale.

| | |
|---|---|
| `steady --latest 20 --width 128 --rate 100k`, once, seed 3725262296 | It holds. The p99s were 107 ms for acknowledgements, and 9.8 for reads. |
| `steady --assuming 2000`, once, seed 1764959029 | Those reads had a p99 of **76 ms,** and the others 12.8. So a faster processor does not mend it. |
| `windows steady --shares 64 --windows 11 --celebrities 1`, by turns with the yardstick | 31.0, 33.1 and 31.0 ms, against 12.5, 13.2 and 14.9: **2.1 to 2.5 times.** 0.3.0 took 24 to 30 ms here, earlier that day. |
| in those runs | A read took 227 to 252 ns an id. The peak was 128 to 131 MiB a share. |
