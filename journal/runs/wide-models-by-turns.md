# 0.10.0 by turns with 0.9.0: the stand-in, text ids and the five models

**None of these figures is a rated load.** That takes ten minutes, and these runs lasted 30 s or less.

The machine was a virtual one with 32 AMD EPYC CPUs (family 25, model 1, so Zen 3, **without AVX-512**) and 128 GiB. It was a fresh one for each section, and ran nothing else.
Its host has other tenants. *Stolen* is the CPU time that the host took during a pair of runs, of about 2,200 s.

Two rigs ran at once, under `taskset -c 0-15` and `taskset -c 16-31`, and changed sides in the second round. TLS was off. Old and new took turns, with the same seed in each round.
**To save time the oracle was left out, unless a row says otherwise.** So *met* means that a run met every other condition. Misses are in bold.

## The stand-in

`graphtide-lab bench steady --seconds 30 --rate R --seed S`. Latencies are in ms.

### With the disk to one rig

0.9.0 (`61a93650`) against `1608454f`. The rig at 1.2M had the disk. The one at 1.5M had `TMPDIR=/dev/shm`, so its log was in memory, and **it is not the standard rig.**
Every run saved all that was offered, and no write was refused and no read failed.

| rate | seed | build | ack p99 | read p99 | visible p50 / max | stale reads | worker's cores | peak MiB | stolen, s | met |
|---|---|---|---|---|---|---|---|---|---|---|
| 1.2M | 104 | 0.9.0 | **254** | 13.9 | 994 / 1,909 | **1,430** | 5.81 | 2,007 | 42 | no |
| | | new | 164 | 14.8 | 865 / 1,691 | 0 | 6.03 | 1,941 | 28 | yes |
| | 105 | 0.9.0 | 178 | 13.8 | 865 / 1,742 | 0 | 6.06 | 1,932 | 36 | yes |
| | | new | 124 | 13.0 | 674 / 1,352 | 0 | 6.28 | 2,068 | 1 | yes |
| | 106 | 0.9.0 | 159 | 12.3 | 695 / 1,339 | 0 | 6.48 | 1,900 | 1 | yes |
| | | new | **1,014** | 12.5 | 790 / 2,558 | 0 | 6.17 | 1,982 | 5 | no |
| 1.5M | 104 | 0.9.0 | **955** | 13.1 | 1,380 / 3,191 | **16,069** | 5.48 | 2,172 | 42 | no |
| | | new | **1,602** | 13.0 | 1,201 / 3,853 | **5,839** | 5.79 | 2,231 | 28 | no |
| | 105 | 0.9.0 | 106 | 12.2 | 1,131 / 2,434 | **6,768** | 5.81 | 2,055 | 36 | no |
| | | new | 85 | 11.4 | 814 / 1,467 | 0 | 6.29 | 2,048 | 1 | yes |
| | 106 | 0.9.0 | 107 | 10.5 | 847 / 1,556 | 0 | 6.40 | 1,950 | 1 | yes |
| | | new | 89 | 11.6 | 865 / 1,750 | 0 | 6.31 | 2,037 | 5 | yes |

**These show no loss, and no gain.** The new build met the limits in four of six runs, and 0.9.0 in three, but the host took more from 0.9.0. The new build's slow acknowledgements with seed 106 were all in the first three measured seconds. We did not find out why.

### With two rigs on one disk

This came first: 0.9.0 against `67d6840f`. **No run met the limits, and the new build saved less in five of six pairs.**

| rate | seed | build | saved/s | refused | ack p99 | read p99 | stale reads | worker's cores | stolen, s |
|---|---|---|---|---|---|---|---|---|---|
| 1.2M | 101 | 0.9.0 | 1,200,000 | 0 | 2,742 | 14.9 | 1,086 | 5.69 | 117 |
| | | new | 828,600 | 4,194 | 2,882 | 33.4 | 2,518 | 5.03 | 281 |
| | 102 | 0.9.0 | 1,114,300 | 857 | 5,394 | 18.9 | 0 | 4.98 | 100 |
| | | new | 1,199,400 | 6 | 1,752 | 19.7 | 0 | 5.70 | 93 |
| | 103 | 0.9.0 | 1,200,000 | 0 | 3,808 | 15.5 | 0 | 6.12 | 20 |
| | | new | 1,023,600 | 1,764 | 5,341 | 14.5 | 1,127 | 5.35 | 10 |
| 1.5M | 101 | 0.9.0 | 1,496,750 | 26 | 4,042 | 13.8 | 21,311 | 5.40 | 117 |
| | | new | 792,000 | 5,932 | 2,583 | 39.2 | 1,024 | 5.03 | 281 |
| | 102 | 0.9.0 | 1,350,750 | 1,194 | 3,770 | 16.0 | 31,738 | 4.92 | 100 |
| | | new | 1,170,875 | 2,633 | 2,715 | 18.6 | 5,794 | 5.59 | 93 |
| | 103 | 0.9.0 | 1,384,500 | 924 | 5,081 | 17.7 | 4,990 | 6.03 | 20 |
| | | new | 1,261,250 | 1,910 | 5,783 | 14.2 | 6,247 | 5.03 | 10 |

The disk is the likely limit, since the stalls all but went when only one rig had it. That run also had another machine and a later commit, and we did not measure the disk.
The new build [refuses sooner](../room-at-the-measured-price.md), which may be why it saved less. **Whether it does worse than 0.9.0 on a slow disk is open.**

## Text ids, and the stand-in at width 128

The same builds as the last table, with `steady --seconds 30`. There was time for only two rounds. Each text run was beside a new run at width 128, and each run with integers beside an old one.

| options | seed | build | saved/s | refused | ack p99 | read p99 | stale and failed reads | cores of worker, and log | loading, s | stolen, s |
|---|---|---|---|---|---|---|---|---|---|---|
| `--text-ids --rate 600k` | 101 | new | 600,000 | 0 | **2,225** | **40.0** | 0, 0 | 5.24, 2.26 | 61 | 6 |
| | 102 | new | 600,000 | 0 | **371** | **20.9** | 0, 0 | 5.34, 2.23 | 54 | 1 |
| `--rate 600k` | 101 | new | 600,000 | 0 | **320** | **21.1** | 0, 0 | 5.25, 1.48 | 18 | 121 |
| | 102 | new | 600,000 | 0 | 129 | 15.7 | 0, 0 | 5.71, 1.53 | 23 | 29 |
| `--width 128 --latest 20 --rate 200k` | 101 | 0.9.0 | 102,800 | **5,832** | **2,635** | **80.2** | **96,847**, 0 | 6.14, 1.20 | 38 | 121 |
| | | new | 192,350 | **459** | **2,362** | **147.1** | **1,331, 83** | 6.75, 1.46 | 34 | 6 |
| | 102 | 0.9.0 | 141,583 | **3,505** | **2,661** | **77.8** | **60,114, 13** | 6.80, 1.15 | 32 | 29 |
| | | new | 200,000 | 0 | 121 | **77.0** | 0, 0 | 6.85, 1.39 | 34 | 1 |

With UUIDs, half of the integers' 1.2M was saved and stayed fresh, but **both p99s were missed.** The load on its six cores was late itself, by 16 and 8 ms at p99 for reads, and the disk was shared.
At width 128 the new build saves more than 0.9.0, and still **misses the limit on reads** by nearly four times at best.

## The CPU of a window and its reads

`9f430565`, which has 0.9.0's kernels and a lab that can run these models, against `dcd87d70`. The models were exported once, with seed 1. All six cases ran at once, on five cores each, so they shared the memory. The host took 1 to 27 s in a run.

`graphtide-lab windows --model FILE --rate R --seed 1 --warm-up 8 --windows 5 --no-check`. That is 2.5 s of the stream after 4 s of warm-up, where the default is 50 s, so **the caches had not settled** in either build. Times are ms of CPU.

| model | rate | before | after | ratio of the medians | target | of that, reads: before, after | peak MiB a share: before, after |
|---|---|---|---|---|---|---|---|
| `sage-128` | 250k | 10,805; 8,614; 8,691 | 3,891; 3,950; 3,720 | **0.45** | 0.33 | 1,128; 645 | 578; 912 |
| tripled | | 11,484; 9,271; 10,027 | 3,887; 4,179; 3,879 | **0.39** | 0.33 | 1,405; 768 | 786; 1,124 |
| `sage-128-latest` | 400k | 7,830; 7,081; 7,077 | 2,759; 2,699; 2,590 | 0.38 | 0.4 | 811; 530 | 727; 977 |
| tripled | | 8,236; 7,164; 7,223 | 3,294; 2,972; 3,081 | **0.43** | 0.4 | 905; 632 | 929; 1,199 |
| `gcn-64` | 60k | 15,400; 11,452; 13,173 | 5,038; 4,839; 4,455 | **0.37** | 0.33 | 1,431; 973 | 706; 864 |
| tripled | | 14,803; 11,273; 12,283 | 5,068; 4,966; 4,454 | **0.40** | 0.33 | 1,320; 1,106 | 708; 863 |

The last two columns are medians. **The work is 2.2 to 2.7 times cheaper, and only one of the six cases meets its target.** The two GATs were not repeated: [their runs](../attention-in-two-words.md#against-090s-engine), on such a machine, gave 0.58 and 0.53 with `latest`, and 0.43 and 0.42 without, which also miss.

## The five models' rates

`dcd87d70` alone: `graphtide-lab bench WORKLOAD --model FILE --rate R --seconds 30 --seed S`, with two rigs on one disk. **Each row is one run.** Each model began at its target, and its next run followed from how that went.
The targets are for a machine with AVX-512, which this is not. The host took 41 s from seeds 201 and 202, and at most 18 s from any other pair. Reads were sent at most 6 ms late, at p99.

| model | run | seed | saved/s | refused | ack p99 | read p99 | visible p50 / max | stale reads | failed reads | fresh | worker's cores | peak MiB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `sage-128` | 250k | 201 | 149,854 | **5,598** | **1,602** | **37.6** | 1,770 / 2,910 | **15,310** | 0 | 91.3% | 6.35 | 7,098 |
| | 105k | 206 | 104,799 | 0 | 100 | **21.3** | 592 / 1,091 | 0 | 0 | all | 5.62 | 6,868 |
| | 105k, tripled | 211 | 102,661 | **568** | **1,287** | **25.8** | 623 / 2,731 | **11,494** | 0 | 93.4% | 6.12 | 8,491 |
| | 72k, tripled: met | 216 | 72,004 | 0 | 96 | 18.0 | 495 / 957 | 0 | 0 | all | 4.83 | 8,144 |
| | the same, `flash-sale`: met | 221 | 72,001 | 0 | 198 | 17.0 | 495 / 1,051 | 0 | 0 | all | 4.76 | 8,100 |
| `sage-128-latest` | 400k | 202 | 315,367 | **2,571** | **2,715** | **51.7** | 1,701 / 4,443 | **824** | 0 | 99.5% | 5.76 | 8,221 |
| | 221k: met | 207 | 220,799 | 0 | 237 | 15.2 | 542 / 1,262 | 0 | 0 | all | 4.85 | 7,788 |
| | 221k, tripled | 212 | 220,801 | 0 | 108 | **26.8** | 564 / 909 | 0 | 0 | all | 5.45 | 8,963 |
| | the same, `flash-sale` | 217 | 220,802 | 0 | 109 | **21.8** | 581 / 1,201 | 0 | 0 | all | 5.18 | 9,123 |
| | 287k, tripled | 222 | 287,200 | 0 | **292** | **20.7** | 695 / 1,398 | 0 | 0 | all | 5.98 | 9,346 |
| `gat-128-latest` | 150k | 203 | 149,012 | **79** | **2,138** | **65.0** | 1,974 / 3,642 | **2,743** | 0 | 98.4% | 6.87 | 8,537 |
| | 104k | 208 | 103,998 | 0 | 202 | **38.4** | 598 / 1,328 | 0 | 0 | all | 6.30 | 8,108 |
| | 104k, tripled | 213 | 104,001 | 0 | 137 | **46.4** | 616 / 1,441 | 0 | 0 | all | 6.48 | 8,154 |
| | the same, `flash-sale` | 218 | 103,999 | 0 | 111 | **60.7** | 667 / 1,479 | 0 | **142** | 99.9% | 6.45 | 8,438 |
| `gcn-64` | 60k | 204 | 59,155 | **169** | **2,433** | **75.5** | 4,082 / 7,296 | **165,399** | 0 | 6.1% | 7.38 | 7,379 |
| | 30k | 209 | 30,000 | 0 | **1,313** | **515** | 1,634 / 4,233 | **16,179** | **54,796** | 59.0% | 7.42 | 6,845 |
| | 15k | 214 | 15,200 | 0 | 93 | **467** | 1,436 / 2,165 | **6,953** | **35,380** | 75.6% | 7.39 | 6,671 |
| | 8k | 219 | 7,998 | 0 | **1,109** | **444** | 1,450 / 3,174 | **4,942** | **36,324** | 76.1% | 7.40 | 6,644 |
| `gat-64` | 60k | 205 | 55,610 | **878** | **2,409** | **783** | 2,797 / 6,033 | **82,570** | **35,572** | 32.5% | 7.28 | 4,786 |
| | 28k | 210 | 12,468 | **6,669** | **2,661** | **200** | 1,805 / 4,272 | **5,760** | **1,213** | 96.0% | 7.42 | 4,487 |
| | 9k | 215 | 8,798 | 0 | 95 | **74.0** | 936 / 1,567 | 0 | 0 | all | 7.38 | 4,438 |
| | 9k, tripled | 220 | 8,801 | 0 | 91 | **149** | 1,034 / 1,672 | 0 | **5** | over 99.9% | 7.42 | 4,429 |

**No model holds its target on this machine.** `sage-128` met the limits at 72,000 with tripled weights, and `sage-128-latest` at 221,000 with new ones. The steps are coarse, so these are not their highest rates.
The other three met them at no rate that we tried. For `gat-128-latest` at 104,000 the miss is in its reads.

- **`gcn-64` fails a fifth or more of its reads at 8,000 to 30,000 updates a second, and none at 60,000.** Its worker is equally busy at every rate. We did not find the cause.
- The stale reads of `sage-128` at 105,000, tripled, were all in seconds 1 to 4, so just after a cold start.
- Offered 28,000, `gat-64` saved 12,468, though offered 60,000 it saved 55,610. It was much fresher for that.

### `gcn-64` against 0.9.0's kernels

One more pair, side by side, at 8,000 updates a second with seed 219. The host took 136 s, and reads were sent 9 ms late at p99.

| build | saved/s | refused | ids read/s | read p99 | visible p50 | stale reads | failed reads | fresh |
|---|---|---|---|---|---|---|---|---|
| `9f430565` | 7,866 | 247 | 318,322 | 105 | 5,183 | 154,669 | 0 | 12.0% |
| `dcd87d70` | 7,998 | 0 | 248,627 | 536 | 2,075 | 74,317 | 35,124 | 37.5% |

Neither is of use. The new build is fresher, but **the old one answered every read, and the new one failed a fifth of them.**

## After the second round of tuning

`9f430565` against `152b572f`, by turns on such a machine: `windows --model FILE --rate R --seed 1 --warm-up 6 --windows 4`. **Eight cases ran at once,** on four cores each, and not six as above.
The new build's third runs were checked, with 121 rows each. None was wrong, and the largest error was 1.9e-6. The host took 6 to 60 s in a turn.

| model | rate | before | after | ratio of the medians | the earlier ratio | target | of that, reads: before, after |
|---|---|---|---|---|---|---|---|
| `sage-128` | 250k | 8,020; 8,245; 7,865 | 3,599; 3,259; 3,504 | **0.44** | 0.45 | 0.33 | 1,191; 912 |
| tripled | | 8,786; 8,471; 7,706 | 3,643; 3,668; 4,015 | **0.43** | 0.39 | 0.33 | 1,411; 971 |
| `sage-128-latest` | 400k | 7,051; 7,257; 6,178 | 2,935; 2,858; 2,838 | **0.41** | 0.38 | 0.4 | 761; 652 |
| tripled | | 7,428; 7,513; 6,984 | 2,942; 2,870; 3,170 | 0.40 | 0.43 | 0.4 | 858; 781 |
| `gcn-64` | 60k | 12,446; 12,057; 11,557 | 5,033; 4,483; 5,060 | **0.42** | 0.37 | 0.33 | 1,543; 1,243 |
| tripled | | 12,363; 12,264; 11,784 | 4,544; 4,372; 5,074 | **0.37** | 0.40 | 0.33 | 1,378; 1,182 |
| `gat-128-latest` | 150k | 5,142; 5,369; 5,686 | 2,944; 2,783; 2,901 | **0.54** | 0.58, at 100k | 0.4 | 1,184; 577 |
| `gat-64` | 60k | 11,716; 11,266; 12,037 | 4,684; 4,258; 4,701 | **0.40** | 0.43 | 0.33 | 891; 1,232 |

**The [gains on the Zen 5](../finding-pages-together.md) do not show here, except perhaps for attention.** With 32 busy cores the memory's bandwidth is the likely limit, and a better order of fetches does not help that.
The reads of SAGE and GCN are dearer than in the earlier table. The load differs, and the build before this round was not run beside these, so **we cannot rule out that they became slower on this processor.** [A later comparison](../dense-windows.md#did-reads-become-dearer-without-avx-512), on a Zen 5, found no clear loss.
