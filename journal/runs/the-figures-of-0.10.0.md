# The figures of 0.10.0

These are all the runs behind [the page on performance](../../docs/performance.md). [release-0.10.0.csv](../../benchmarks/results/release-0.10.0.csv) has their seeds and other columns.

Each letter is a fresh virtual machine, with 32 CPUs of an AMD EPYC (family 25, model 1, so Zen 3, **without AVX-512**), 128 GiB and one disk. Its host had other tenants. *Stolen* is the CPU time that the host took from the whole machine while the load was on.

A row's command is `graphtide-lab bench WORKLOAD OPTIONS --rate OFFERED --seconds S`. Each run had a new seed, and TLS was off. Times are in ms.
Beside *a rig* means that two ran at once, under `taskset -c 0-15` and `taskset -c 16-31`, on the one disk. Beside *an oracle* means that an earlier run was being checked on other cores.
To save time, a run's oracle was often put off until later runs had ended.

## Machine A: the paired rig, scaled

`graphtide-lab yardstick 1000 0.5 64 1 8 --cores 24` had a median window of 614 ms, so F is 2.46. The host took 110 s of CPU from it, which makes F larger. One celebrity took it 3.6 s, and five 11.9 s.

| commit | workload and options | offered | s | saved | refused | ack p99 | read p99 | visible p50 / max | stale, failed reads | beside | stolen, s | holds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `2b7093a4` | `steady --rig large --shares 400 --replicas 2 --celebrities 5 --removal --slowdown 2.46` | 243,902 | 180 | 242,854 | 1,691 | 1,120 | 28 | 709 / 3,267 | 77,947, 0 | nothing | 379 | **no** |

**It does not hold.** 96.8% of reads had no stale row.

- All acknowledgements of over 400 ms were in seconds 5 to 9, after a cold start. The lag passed 2 s at times in the first 25 s.
- The five celebrities were acknowledged after 12.2 s, and the removal after 9.5 s. Both are within 20 s.
- **906,371 rows were marked round the five celebrities, though there was a second replica.** The lag was up to 2.5 s then, and one second's read p99 was 136 ms. The removal marked none.
- The load's reads were 10 ms late at p99, and the host took about 6% of all CPU time. So the read p99 says little about the servers.
- One `ConnectionResetError` was printed. We did not keep its traceback.

## Machine B: short trials, to choose the rates

| commit | workload and options | offered | s | saved | refused | ack p99 | read p99 | visible p50 / max | stale, failed reads | beside | stolen, s | holds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `80cdcc8e` | `steady --model sage-128-latest --tripled` | 300,000 | 20 | 255,488 | 1,187 | 3,247 | 12 | 1,480 / 4,649 | 4,606, 0 | a rig | 6 | **no** |
| `80cdcc8e` | `steady --model gcn-64 --tripled` | 2,000 | 20 | 2,000 | 0 | 143 | 273 | 1,098 / 1,827 | 2,434, 5,989 | a rig | 7 | **no** |
| `80cdcc8e` | `steady --model sage-128 --tripled` | 130,000 | 20 | 130,000 | 0 | 111 | 11 | 648 / 1,159 | 0, 0 | a rig | 2 | yes |
| `80cdcc8e` | `steady --model gat-64 --tripled` | 8,000 | 20 | 7,996 | 0 | 92 | 10 | 688 / 1,094 | 0, 0 | a rig | 4 | yes |
| `80cdcc8e` | `steady --model gat-128-latest --tripled` | 120,000 | 20 | 120,000 | 0 | 106 | 10 | 569 / 980 | 0, 0 | a rig | 1 | yes |
| `80cdcc8e` | `steady --model sage-128-latest --tripled` | 200,000 | 20 | 200,000 | 0 | 106 | 11 | 547 / 907 | 0, 0 | a rig | 1 | yes |
| `80cdcc8e` | `flash-sale --model sage-128 --tripled` | 90,000 | 20 | 90,000 | 0 | 117 | 15 | 790 / 1,822 | 0, 0 | a rig | 51 | yes |
| `80cdcc8e` | `flash-sale --model gat-128-latest --tripled` | 80,000 | 20 | 80,000 | 0 | 139 | 14 | 598 / 1,240 | 0, 0 | a rig | 22 | yes |
| `80cdcc8e` | `celebrity` | 900,000 | 30 | 900,005 | 0 | 108 | 10 | 635 / 1,234 | 0, 0 | nothing | 1 | yes |
| `80cdcc8e` | `flash-sale` | 1,000,000 | 30 | 1,000,000 | 0 | 112 | 10 | 674 / 1,334 | 0, 0 | nothing | 2 | yes |
| `80cdcc8e` | `purge` | 900,000 | 30 | 903,299 | 0 | 105 | 9 | 500 / 908 | 0, 0 | nothing | 0 | yes |

## Machine C: the peers, the paired rig and the faults

| commit | workload and options | offered | s | saved | refused | ack p99 | read p99 | visible p50 / max | stale, failed reads | beside | stolen, s | holds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `2adc7927` | `steady --shares 1 --scale 0.067 --read-rate 2680 --cpus 16-25` | 100 | 60 | 102 | 0 | 13 | 4 | 31 / 82 | 0, 0 | a rig | 0 | yes |
| `2adc7927` | `steady` | 12,000 | 40 | 12,000 | 0 | 80 | 7 | 104 / 233 | 0, 0 | a rig | 0 | yes |
| `2adc7927` | `steady --rig large --shares 400 --replicas 2 --celebrities 5 --removal` | 600,000 | 180 | 441,921 | 94,862 | 3,808 | 4,932 | 2,583 / 9,644 | 1,460,774, 414,876 | nothing | 58 | **no** |
| `2adc7927` | `steady --fault order-leader --fault-by kill --fault-at 5` | 100,000 | 32 | 100,000 | 0 | 604 | 7 | 223 / 1,145 | 0, 0 | an oracle | 1 | yes |
| `2adc7927` | `steady --fault sequencer --fault-by kill --fault-at 5` | 100,000 | 32 | 100,000 | 0 | 390 | 8 | 249 / 985 | 0, 0 | an oracle | 0 | yes |
| `2adc7927` | `steady --fault order-leader --fault-by pause --fault-at 5` | 100,000 | 32 | 100,000 | 0 | 1,034 | 7 | 213 / 1,769 | 0, 0 | an oracle | 0 | yes |
| `2adc7927` | `steady --fault sequencer --fault-by pause --fault-at 5` | 100,000 | 32 | 100,000 | 0 | 760 | 7 | 196 / 1,819 | 0, 0 | a rig | 0 | yes |
| `2adc7927` | `steady --fault worker --fault-by kill --fault-at 5` | 100,000 | 32 | 100,000 | 0 | 83 | 3,029 | 1,540 / 17,546 | 0, 76,212 | a rig | 0 | yes |
| `2adc7927` | `steady --replicas 2 --cores 4 --fault worker --fault-by kill --fault-at 5` | 100,000 | 32 | 100,000 | 0 | 85 | 7 | 427 / 741 | 0, 0 | a rig | 0 | yes |
| `2adc7927` | `steady --replicas 2 --cores 4 --fault worker --fault-by pause --fault-at 5` | 100,000 | 32 | 100,000 | 0 | 84 | 8 | 422 / 846 | 0, 0 | a rig | 0 | yes |

**The unscaled paired rig does not hold.** It saved 74% of what was offered, and 68.7% of reads had no stale row. The celebrities were acknowledged after 36 s, and the removal after 49 s.
Reads began to fail late in the run, when the load itself fell up to 4.8 s behind. We did not find out which came first.

The peers ran on ten cores, at `2adc7927`, with [their own commands](../../lab/graphtide_lab/runners/peers/README.md). PyG on demand and Pathway ran at the same time, on different cores. The host took under 1 s.

| peer | options | result | peak memory | wrong rows |
|---|---|---|---|---|
| `pyg_recompute` | `steady --seconds 20 --seed 31` | 11,999 updates/s, visible after 3.69 s at p50 and 4.96 s at p99 | 4.1 GiB | 1 of 2,407,008, at 1.6e-5 |
| `pyg_on_demand` | `--seconds 32 --seed 32` | In batches of 1, 30, 1,000 and 10,000 requests: 402, 1,533, 36,392 and 289,023 ids/s, with a p99 of 0.79, 1.53, 1.79 and 2.14 s | 3.9 GiB | 0 of 2,746,888 |
| `pathway_job` | `--shares 1 --scale 0.067 --seed 33`, as eight processes | 102 updates/s, visible after 1.59 s at p50 and 2.26 s at p99 | 5.5 GiB | 0 of 22,152 |

A worker of 12 cores with 32 shares and no traffic was killed, and its supervisor started it again. Reads were fresh after 6.9 s, and 60,000 rows had the same bits as before. `up` from Parquet had taken 35.1 s. Our script failed to start 0.9.0 beside it.

## Machine D: the stand-in, and by turns with earlier versions

`87d60484` has this release's engine, and `61a93650` is 0.9.0. The rows are in the order of their runs.

| commit | workload and options | offered | s | saved | refused | ack p99 | read p99 | visible p50 / max | stale, failed reads | beside | stolen, s | holds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `87d60484` | `steady` | 900,000 | 600 | 900,000 | 0 | 102 | 8 | 481 / 1,059 | 0, 0 | nothing | 1 | yes |
| `61a93650` | `steady` | 1,200,000 | 60 | 1,200,000 | 0 | 187 | 11 | 604 / 1,259 | 0, 0 | an oracle | 0 | yes |
| `87d60484` | `steady` | 1,200,000 | 60 | 1,200,000 | 0 | 119 | 9 | 564 / 1,166 | 0, 0 | nothing | 0 | yes |
| `87d60484` | `steady` | 1,200,000 | 60 | 1,200,000 | 0 | 122 | 9 | 536 / 1,117 | 0, 0 | nothing | 0 | yes |
| `61a93650` | `steady` | 1,200,000 | 60 | 1,200,000 | 0 | 162 | 12 | 581 / 1,422 | 0, 0 | nothing | 3 | yes |
| `61a93650` | `steady` | 1,200,000 | 60 | 1,200,000 | 0 | 198 | 10 | 558 / 1,218 | 0, 0 | nothing | 0 | yes |
| `87d60484` | `steady` | 1,200,000 | 60 | 1,200,000 | 0 | 147 | 9 | 558 / 1,189 | 0, 0 | nothing | 0 | yes |
| `87d60484` | `celebrity` | 900,000 | 60 | 900,005 | 0 | 152 | 9 | 520 / 962 | 0, 0 | nothing | 0 | yes |
| `87d60484` | `flash-sale` | 900,000 | 60 | 900,000 | 0 | 137 | 9 | 510 / 1,124 | 0, 0 | nothing | 0 | yes |
| `87d60484` | `purge` | 900,000 | 60 | 901,649 | 0 | 161 | 9 | 510 / 933 | 0, 0 | nothing | 0 | yes |

The ten-minute run used 7.0 of its ten cores, so 900,000 is not its limit. We had one attempt, and chose a rate that we expected to hold.
Against 0.9.0, acknowledgements and reads were quicker at p99 in every run, and the CPU was the same. We did not look for the rate at which either fails.

The first version, `e8385df`, began each of those three rounds, with `graphtide bench steady --rate 600k --seconds 60`. Its first run was beside an oracle. We did not keep its seeds. Every checked row was right, and the host took at most 1 s.

| saved | refused | ack p99 | read p99 | visible p50 / max | stale reads | holds |
|---|---|---|---|---|---|---|
| 593,100 | 276 | 2,125 | 19 | 2,977 / 6,038 | 214,770 | **no** |
| 600,000 | 0 | 1,721 | 18 | 2,388 / 5,094 | 181,916 | **no** |
| 600,000 | 0 | 940 | 18 | 1,959 / 3,511 | 131,991 | **no** |

The restart of machine C was made again, side by side with 0.9.0, once. Reads were fresh after 7.7 s, against 9.6 s, and `up` took 33.1 s, against 54.9 s. Each gave the same bits as before its restart.

## Machine E: the five models

`9bde13f1` has the same engine as `87d60484`. For 0.9.0, its own exporter made one file of `GraphSAGE(128, 128, 2)` with tripled weights. It ran beside the new build, and they changed sides in the second round. Each one's rate followed from how its last run went.

| commit | workload and options | offered | s | saved | refused | ack p99 | read p99 | visible p50 / max | stale, failed reads | beside | stolen, s | holds |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `9bde13f1` | `steady --model sage-128 --tripled` | 140,000 | 60 | 137,778 | 381 | 2,338 | 11 | 2,315 / 3,897 | 3,340, 0 | a rig | 15 | **no** |
| `61a93650` | `steady --model sage-128.safetensors` | 40,000 | 60 | 40,000 | 0 | 674 | 14 | 856 / 2,815 | 15,338, 0 | a rig | 17 | **no** |
| `9bde13f1` | `steady --model sage-128 --tripled` | 110,000 | 60 | 110,000 | 0 | 139 | 10 | 610 / 1,227 | 0, 0 | a rig | 1 | yes |
| `61a93650` | `steady --model sage-128.safetensors` | 20,000 | 60 | 20,000 | 0 | 108 | 11 | 510 / 1,830 | 0, 0 | a rig | 2 | unchecked |
| `9bde13f1` | `steady --model sage-128 --tripled` | 130,000 | 60 | 130,000 | 0 | 1,602 | 11 | 752 / 3,209 | 1,782, 0 | a rig | 0 | **no** |
| `61a93650` | `steady --model sage-128.safetensors` | 35,000 | 60 | 35,197 | 0 | 110 | 12 | 654 / 1,715 | 0, 0 | a rig | 0 | unchecked |
| `9bde13f1` | `flash-sale --model sage-128 --tripled` | 110,000 | 60 | 110,000 | 0 | 131 | 12 | 688 / 1,489 | 0, 0 | a rig | 37 | yes |
| `9bde13f1` | `steady --model gat-64 --tripled` | 12,000 | 60 | 11,999 | 0 | 155 | 10 | 847 / 2,001 | 0, 0 | a rig | 37 | unchecked |
| `9bde13f1` | `steady --model gcn-64 --tripled --cores 10 --cpus 0-9` | 2,000 | 60 | 2,002 | 0 | 92 | 13 | 1,024 / 1,661 | 0, 0 | a rig | 6 | yes |
| `9bde13f1` | `flash-sale --model gat-64 --tripled` | 12,000 | 60 | 12,001 | 0 | 92 | 10 | 831 / 1,465 | 0, 0 | a rig | 6 | unchecked |
| `9bde13f1` | `steady --model sage-128-latest --tripled` | 260,000 | 60 | 260,000 | 0 | 353 | 11 | 790 / 2,099 | 0, 0 | a rig | 0 | **no** |
| `9bde13f1` | `steady --model gat-128-latest --tripled` | 150,000 | 60 | 150,000 | 0 | 814 | 10 | 856 / 2,758 | 0, 0 | a rig | 0 | **no** |
| `9bde13f1` | `flash-sale --model sage-128-latest --tripled` | 200,000 | 60 | 200,000 | 0 | 123 | 10 | 581 / 1,292 | 0, 0 | a rig | 3 | yes |
| `9bde13f1` | `flash-sale --model gat-128-latest --tripled` | 115,000 | 60 | 115,198 | 0 | 127 | 10 | 575 / 1,501 | 0, 0 | a rig | 3 | yes |
| `9bde13f1` | `steady --model gat-128-latest --tripled` | 115,000 | 60 | 115,201 | 0 | 111 | 8 | 481 / 965 | 0, 0 | nothing | 0 | yes |
| `9bde13f1` | `steady --model sage-128-latest --tripled` | 180,000 | 600 | 158,987 | 28,017 | 2,507 | 232 | 1,571 / 7,384 | 66,550, 17,351 | an oracle | 8 | **no** |

**We ran ten oracles at once, which was a mistake.** Two were killed, probably for want of memory, and three ran out of time. So the answers of `gat-64` and of 0.9.0 were not checked. *Unchecked* means that a run met every other condition.

**The ten-minute run of `sage-128-latest` failed, and we do not know why.** It had those oracles beside it, and was over 2 s behind in 371 of its seconds, from the 33rd on. They are the likely cause, since 260,000 stayed fresh for 60 s. But a decline with time is not ruled out, and there was no time to repeat it.

- `sage-128` at 130,000 had all its slow seconds within the first 19, after a cold start. On machine B that rate held for 20 s.
- `gcn-64` held 2,000 with the worker on all ten CPUs, and failed reads on machine B with the default eight. The commits also differ.

No checked row of Graphtide's was wrong in any run on this page, no stale row lacked its mark, and no position went backwards.
The yardsticks of the wide models need AVX-512, and were not run. Nor were the models with untripled weights. After these runs, `efb4764e` changed how a store allocates memory.

## A last machine: `sage-128-latest` by itself

At `df8c6088`, `graphtide-lab bench steady --model sage-128-latest --tripled --rate 180k --seconds 600` ran again, with nothing beside it, to tell a crowded machine from a decline over time. We did not keep its seed, or the CPU's family.
**It met every limit.** It saved 180,000 updates a second, with p99s of 122 ms for acknowledgements and 9.4 for reads. A write showed after 0.50 s, and at worst 1.49. No read was stale or failed, and all 7,680 rows that were checked were right.

The feed's sweep ran after it, but we gave it only 200 s, and it printed no result.
