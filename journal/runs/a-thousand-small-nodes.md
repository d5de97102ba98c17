# A thousand small nodes

**We got only 500 machines, ran half the graph on them, and held at no load.** Every checked answer was right. [The run](#the-run-at-half-the-size) follows the prediction, which it refuted.

## The question, written before the run

Does one replica of the whole graph, on 947 machines of one core, hold 400,000 updates and 10M ids a second? What does a celebrity cost it, or a lost machine, or the full rate?
A window waits for the slowest of all those hosts, and a read for the slowest of 200. No smaller cluster has that many.

**We were refused 1,000 machines:** no cluster of over 500 was to be had. So we ask the same at half the size, with half the graph on 467 workers, and half the rates: 200,000 updates and 5M ids a second.
A worker then has the same part of the graph and of the traffic, fewer rows to receive, and half as many others to wait for. We expect a little better than the row for 400,000 below.

## The prediction, written before the run

950 workers of one core and 4 GiB, with 300M vertices and 6B edges, and default settings. Everything here is **projected**, by `python -m graphtide_lab.micro.fleet_model`.

Its prices are those of [one real worker among made-up peers](../a-windows-fixed-cost.md). Its two kinds of machine were fitted to the earlier fleets of one core, which both explain equally well.
On *even* hosts the speeds of machines differ by 14%, and by 8% from moment to moment. On *uneven* ones it is 27% and 25%. Each cell is the median of ten runs of 180 s, in which giants get new features by chance.

| updates/s | hosts | window, s | lag, s: median, worst | stale for, s | runs with no stale partition | a celebrity: worst lag, stale for |
|---|---|---|---|---|---|---|
| 200,000 | even | 0.46 | 0.74, 1.6 | 0 | 10 | 1.6, 0 |
| | uneven | 0.50 | 0.90, 2.3 | 0.8 | 3 | 2.2, 0.6 |
| **400,000** | even | 0.47 | 0.86, 1.8 | 0 | 9 | 1.8, 0 |
| | uneven | 0.58 | 1.14, 2.7 | 8 | 0 | 2.6, 1.5 |
| 750,000 | even | 0.51 | 1.02, 2.1 | 0.2 | 3 | 2.1, 0.2 |
| | uneven | 0.80 | 1.67, 4.8 | 55 | 0 | 3.7, 10 |
| 1,500,000 | even | 0.84 | 1.80, 3.4 | 66 | 0 | 3.0, 11 |
| | uneven | 1.89 | 3.80, 8.6 | all | 0 | 6.3, all |

**So we predict:**

- 400,000 updates a second are all saved, with a median lag of 0.85 to 1.15 s. Every read is fresh only if the hosts are even, and we give that one chance in two. 750,000 does not hold.
- A celebrity's new features mark reads for under 3 s at that rate.
- A lost machine is [made good in 17 to 24 s](../replacing-one-of-a-thousand.md).
- A worker has 2,450 MiB, and counts as about 3,050, or 3,180 if it reads the log. That is near 90% of its limit, so `status` warns, and writes go on. With only 900 workers it is about 140 MiB more.

[The second rehearsal](sharded-rehearsal.md#a-second-rehearsal-with-all-the-processes) adds this, also before the run:

- **The read p99 misses at 10M ids a second,** at 150 to 300 ms. Each relay has 0.7 of a core busy, and each load machine 7 of its 8. We expect 100 ms only below about 1M.
- Upkeep takes 0.05 of a worker's core, so with reads it is about 0.2. That is nearer the gloomy row below, and we now give 400,000 one chance in five.

## What moves it

| at 400,000 updates/s | median and worst lag, s: even | uneven | runs with no stale partition, on even hosts |
|---|---|---|---|
| as above | 0.86, 1.8 | 1.14, 2.7 | 9 |
| with the CPU times of 0.3.0 | 0.94, 1.9 | 1.30, 3.0 | 6 |
| with a fifth fewer bytes | 0.84, 1.7 | 1.08, 2.5 | 8 |
| **if reads and upkeep take 0.25 of a core, and not 0.1** | 1.12, 2.1 | 1.64, 3.6 | 1 |

Among 950 machines one is always three times slower than usual, and its reads go first. So the cost of reads matters more than anything that is left in the exchange. It goes by their messages, and not their ids, and we have not measured it.

## Where not to trust it

- The only run of this size had older code, whose prices we could only estimate. For it the model gives a median lag of 0.91 and 1.23 s, where 0.67 was recorded with few reads and 0.82 with 5M ids a second.
  For its celebrity it gives 2.4 and 3.2 s, where 3.6 was recorded. So it is too gloomy about the median, and too hopeful about giants.
- We chose the machines' mean speed, 0.7 of our busy machine's time, by that comparison. Our first try had 1.0, and predicted stale reads at 400,000 on both kinds of host.
- It has no model of the p99 of acknowledgements or reads, of `flash-sale`, or of the bytes of snapshots. It never holds a write back.

## The run, at half the size

150M vertices and 3B edges on 467 workers of one core and 4 GiB, with two spares. Three log machines and 28 for the load had 8 cores each. There were 500 writers, 500 readers that slept 3 ms, and 84 relays in 12 teams.
All were virtual EPYCs on shared hosts, behind a tunnel that uses their own cores. TLS was on, and every setting had its default.
The code was `cd57590f` with [the rehearsal's fixes](sharded-rehearsal.md#what-it-found), and none of the later speed work of 0.5.0. The seed was 1266612830. It cost 596 core-hours.

[The first load failed](../bugs/a_slow_loader_fails_the_load.md) on one very slow machine, which we replaced. The second took 161 s, and was served 130 s later. All workers had their assignments within 6 s.

These are all the runs, in order. [small-nodes.csv](../../benchmarks/results/small-nodes.csv) has more columns. Misses are in bold.

| | | seconds | updates/s saved | ids/s offered | ack p99, ms | read p99, ms | window, s | lag p50 / max, s | fresh reads |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `steady` | 20 | 50,000 | 250,000 | **360** | **179** | 0.63 | 1.1 / 2.2 | **98.5%** |
| 2 | | 20 | **33,000** of 100,000 | 1.5M | **3,183** | **270** | 1.9 | 4.8 / 9.7 | **16%** |
| 3 | | 180 | **108,000** of 200,000 | 5M | **3,379** | **3,029** | 2.9 | 5.7 / 54 | **14%** |
| 4 | `flash-sale` | 180 | **114,000** of 200,000 | 1M | **2,583** | **2,999** | 1.2 | 4.1 / 24 | **48%** |
| 5 | `steady` | 30 | 25,000 | 25,000 | 174 | 77 | 0.49 | 0.7 / 1.8 | all |
| 6 | | 30 | 100,000 | 100,000 | 169 | 87 | 0.68 | 1.1 / 2.5 | **97%** |
| 7 | two celebrities, and a lost machine | 75 | **34,000** of 50,000 | 100,000 | **2,034** | **3,012** | | 24 / 57 | **28%** |
| 8 | `overload` | 60 | 116,000 of 750,000 | 1M | 2,853 | 150 | 1.1 | 4.5 / 7.0 | 54% |
| 9 | `steady` | 25 | **158,000** of 200,000 | 100,000 | **2,482** | 74 | 0.99 | 3.6 / 5.7 | **68%** |
| 10 | | 25 | **24,900** of 25,000 | 5M | **2,159** | **292** | 1.1 | 2.1 / 5.4 | **61%** |
| 11 | as 7 | 70 | **44,000** of 50,000 | 100,000 | **2,557** | **3,015** | | 2.9 / 29 | **60%** |
| 12 | `steady` | 180 | 25,000 | 50,000 | 176 | 94 | 0.53 | 0.8 / 2.5 | **99.97%** |

All 107,539 checked rows were right, those read after each run's last acknowledged write included. No stale row was unmarked, no position went backwards, and no audit failed.
Run 5 met every limit, but is too short to count. Runs 8 to 10 had a slow machine that we had put back ourselves: see below.

| at half the size | required | predicted | measured |
|---|---|---|---|
| `steady` and `flash-sale`, at 200,000 updates and 5M ids a second | hold | all saved, with a median lag near 1 s | **Missed.** Half were saved. `flash-sale` had only a fifth of the reads |
| a celebrity with 12.5M followers gets new features | marks for at most 3 s | under 3 s | **Not shown.** At a quarter of the rate and few reads, there were marks in 7 seconds after one, and in 1 after another. The worst lags were 2.9 and 2.5 s |
| a machine is destroyed in that cascade | fresh in 20 s | 17 to 24 s | **Missed:** 56 s with a slow spare. With a sound one the worst lag was 29 s, and marks went on for 41. Answers were right |
| 750,000 updates a second are offered | nothing lost; fresh within 30 s | | Nothing was lost. **Missed:** reads were fresh 6 s after its end, but marks kept coming for the 40 s that we watched |
| a worker's memory | | 2,450 MiB, near 90% of its limit | 2,380 to 2,450 MiB, and 85 to 87%. The fullest rose from 88.5% to 92.7% in 26 minutes |

## Why it missed

The mean machine was never over 0.37 busy. At 100,000 updates a second a window took it 80 ms of CPU, and lasted 680.

- **Reads and the network take the core of the slowest machines.** About ten of the 467 needed 1.5 to 3 times the usual CPU for the same work. In run 2 the worst was 94% busy or robbed, where the median was 31%.
  Its dataflow ran for 0.27 s of each window, and waited for its own core for 1.1. Run 10 is run 5 with 200 times the reads and one slow machine more, and its windows are twice as long.
- **Replacing them made it worse, for a while.** Spares took over from four stragglers in runs 3 and 4. The two in run 3 stopped the replica for 28 and 49 s, and reads of their vertices failed meanwhile.
  Each straggler then became a spare, so two spares cannot rid a replica of ten.
- **Somebody is always saving.** A save took 57 s at the median, and they are staggered. In runs 5 and 6 some worker had been saving at every look. It copies for up to 0.2 s after each window, and we saw 0.6 s on slow machines.
  Everyone waits for that. In run 5 the mean worker spent 0.48 s of a window in its first round, and 0.19 in all the rest. We made no run without saves, so their exact share is not measured.
- **Run 12** had 61 stale reads in one second, after a window of 1.4 s in which one worker spent 0.67 s in layer 1. Acknowledgements had taken 1.1 s just before. We did not find the cause.
- **Reads** had a median of 82 to 86 ms at 5M ids a second, with load machines 6 of 8 cores busy and each relay 0.46 of a core. Their p99 met 100 ms only up to 100,000.
- **Acknowledgements** with 500 writers met 250 ms whenever no write was held back, but for run 1. In that the hosts took 1.0 core from each log machine, against 0.4 to 0.5 in runs 5 and 6.

| seconds after the machine was destroyed | predicted | a sound spare | a former straggler |
|---|---|---|---|
| the spare has the assignment | 5 | 6 | 6 |
| it has the snapshot | 7 | 9 | 12 |
| it has restored it | 10 to 13 | 14 | 25 |
| it has replayed, from the log readers' memory | 11 to 15 | 15 | 26 |
| it has its mirrors, and publishes | 16 to 22 | 28 | 56 |

These count from our call, which took 3.5 s to return. The miss is in the last step: the sound spare computed for 3.7 s of it, and waited 6.7 for a core that the tunnel and its host also used.

**This is worse than [our earlier fleets](many-machines.md#the-runs).** 250 such workers once held 250,000 updates and 6.7M ids a second, and 931 had a median lag of 0.8 s at 186,000 and 5M.
Those had no TLS, a snapshot every 600 s and not 180, fewer teams of relays, and other hosts. We ran no old code on these machines, so we cannot rule out a regression.

## The fits

- `plan` had the bytes within 18% in the runs that kept up. But it took 200,000 updates a second for easy, and the workers for 69% full. A byte cost a window about 88 ns here, where it costs 13 among 125 workers of 8 cores.
  From 467 workers on, `plan` now divides that wait by the cores, up to eight, and adds 740 MB to a worker. Below that both fade with the square of the workers, which is a guess. It still does not foresee run 10.
- The model has a third machine, `as run`: even hosts, 0.2 of a core for reads and upkeep, a slowness of 0.85, and a wait of 0.3 s for savers after each window. We fitted the last two to runs 5, 6 and 12, with 467 workers and each worker's traffic.
  It gives windows of 0.5 and 0.59 s for 0.52 and 0.68, and median lags of 0.8 and 1.08 s for 0.76 and 1.10. For run 9 it gives a median lag of 1.4 s, where 3.6 was measured: it has no lasting straggler, and no write is held back.
  So its 1.5 s for 400,000 updates a second on 950 is a floor.

## What we got wrong

- We priced reads and upkeep on the mean machine, found 0.16 of a core in the rehearsal, and cut nothing. The slowest decides, and [we had learnt that before](../on-real-machines.md#what-we-got-wrong).
- The model left snapshots out, and we said so without pricing them.
- For run 7 we stopped one of the two former stragglers that were spares, and took the other for sound. It then held up runs 8 to 10. Run 11 was made to be rid of it. In both, the machine that we destroyed was one of the slowest.
- We kept no spare for the end. A machine vanished just after run 12, so a `flash-sale` at that load could not begin. Its worker had been 86% full, and we do not know whether it was taken back or ran out of memory.
- The machines idled for about a fifth of their time.

## What we would try next

1. Have all workers save in the same minute, or copy while they wait for peers. They wait for most of every window.
2. Let a worker that lags ask its relays for a longer pause, and have fewer teams.
3. Test a machine's speed before it gets a partition, and do not let a straggler become a spare.
4. Give workers two cores. The tunnel and the reads would then not compete with the dataflow.
