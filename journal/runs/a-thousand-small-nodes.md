# A thousand small nodes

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
