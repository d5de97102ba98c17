# The first check of 0.2.0's promises

[The list of promises](../../checks/PROMISES.md#the-runs) has the runs' sizes and each result. This page has what they did, and what went less well.

## The faults

`tls`, `typed`, `drawn` and `replace` had their own. The others were given these, in this order.

| run | `up` | faults |
|---|---|---|
| `copies`, seed 4304 | `--workers 1 --cores 2 --replicas 2` | `kill worker`, `pause worker`, `wipe worker`, `harm worker cut both`, `rewind worker`, `kill sequencer`, `pause_whole_log`, `rewind order` |
| `disks`, 4305 | its own | `power order`, `power_everything`, `fill_two`, `power sequencer`, `kill_everything_and_wipe log` |
| `connectors`, 4306 | its own | `crash_source`, `kill sequencer`, `wipe worker`, `kill_everything` |
| `storm`, 4307 | `--workers 3 --cores 2 --spares 1` | in storms, `kill worker`, `wipe worker`, `pause_then_kill worker` and `kill_all_workers`; then `resize --workers 1 --cores 3` |
| `typed-copies`, 4308 | `--workers 1 --cores 2 --replicas 2` | `wipe worker`, `kill_all_workers` |

## A judge that was out of date

The old judge of `typed` found copies of one follow missing from the last backup. Its oracle removed an undirected edge only in the order given, where the contract now says either.
[The merged checker had just met the same](../one-lab.md). We made the same correction in the old oracle, with code of our own, and the same record then passed every rule.
The run was not repeated. No errors were planted in either typed record.

## What was slow

No rule was broken by any of these.

- **In `typed`, each fault of a worker stopped writes for 10 to 17 s.** They were refused for memory, though the workers were at 46 to 63% of their limits. A worker reports how many more additions it can take at worst,
  which was 41,000 to 77,000, and the log accepts no more until the next report. The limit was under 2.2 GiB, since 9 to 13 workers of several clusters shared one cgroup. [Operations](../../docs/operations.md#memory) describes the allowance,
  but the guarantees say only that writes go on "up to a bounded backlog". Later in that run the workers were simply behind, and writes were refused for up to 7 s at a time.
- **In `connectors`, `up` took 55 s after everything was killed.** The workers took their assignments 31 s after the kill, and published 18 s later. Three other loads had just started on the same seven cores.
  In `disks`, the same with an empty disk took 14 s. The rule counts from the end of `up`, so it did not judge this.
- **In `replace`, the cluster was whole 59.3 s after a log node's pause,** where 60 s is allowed. That was in the same minute, while five new workers started and rebuilt, and said that they were starved of cores. 2,076 reads were marked, and 60 writes refused.

## Whether the merged checker lost anything

We compared it with the four judges at `7adf3aaf` by reading both, and the 37 scenarios of `independent` and `strict` and the trials' assertions by script. Every rule keeps its limit, and every kind of fault is there. These went:

| | |
|---|---|
| The test that a read which raises the wrong error fails a run | Restored, as `tests/lab/chaos/test_caller.py`. |
| `hubs`, which printed how fan-out and skew affect others | It judged nothing, but was all that P5 and P6 had. `bench celebrity` and `flash-sale` are the nearest. |
| The scenario `nats`, and its three faults | The promise is withdrawn. |
| The seed's choice of the partitioner's key | `up` has no option for it, so a drawn run is a little less repeatable. |
| Planting errors after every run of `independent` | It takes `chaos plant` now. The suite does it for one run. |
