# The check of 0.4.0's promises

[The list of promises](../../checks/PROMISES.md) has each result that no later check replaced. This page has the runs, what they did, and what went less well.
Up to `power`, the test suite ran on the same machine, whose load average reached 300 on 32 cores. The main runs were then repeated on the later code, on seven cores each, which were 45 to 90% busy.

## The faults

| run, seed | scenario | faults |
|---|---|---|
| `links`, 628260 | `gray-workers` | A copy's links lose large packets, are narrow, lossy or slow, flap, or are cut: all, to clients, and to the log. It is killed, paused, wiped, and stutters. |
| `relays`, 710481 | `gray-relays` | Six faults of a relay's links, and four of a copy's. Each is also killed and paused. |
| `expiry`, 712002; `latest`, 377764; `wrong-clocks`, 594646; `timed-grid`, 182362 | their own | their own |
| `power`, 362970 | `expiry` | `power sequencer`, `{,storm+}power_everything`, `{freeze,power} order`, `outage sequencer`, `kill_two_logs` |
| `log-links`, 236968 | `expiry` | The sequencer's links are cut, slow or lossy, and it is marooned. A follower's are slow. A copy loses the log, and the relay its workers. |
| `copies`, 644364 | its own | `{kill,stall,starve} worker`, `two_workers {pause pause,stall wipe}` |
| `copies` again, 767951 | its own | All of its own but `starve worker` and those two pairs. |
| `gateway`, 767951 | `copies` | `3x kill_program gateway` |
| `typed` | its own | `kill worker` |

Three more runs were stopped before their first fault, since they were on the wrong cores. In `timed-grid` a vertex was split, and log readers went on from memory 68 and 96 times.

## Teaching the checker times

A row comes with its clock, so expiry and `latest` are easy to judge. But a default time, and a removal of the oldest copy, depend on the clock at the *batch's* position, which no client is told.

| option | |
|---|---|
| Use a manual clock only | It leaves out the default mode. And an `advance_clock` that timed out has an unknown position. |
| Read the clock from the log | The checker would then trust the engine, and share its formats. |
| Allow any clock between the two nearest reads | The possible graphs multiply, and an error of a few ms hides. |
| **Chosen:** each such batch has an edge with the default time, which its writer looks up with `edges` | It is exact, and is compared with the rows' clocks. |

If that edge has expired first, or a dump's position has no other read, the position is counted as not judged: at most 11 in a run. Over 5% of them fail the run.

**Planted errors.** In the record of a trial, 45 of 46 checks caught theirs. The other had lost a dump's clock, since `plant` drops most reads. A short run then missed a lost batch in `exact`, though not in `saved`, since its edges had expired.
`plant` now keeps that clock, and picks a later batch. We also broke a copy of the engine in two ways at once: it took the latest of the three wall clocks, and dated batches 200 ms early. Seven rules failed, `exact` and `clock_is_real` among them.

**The checker's own errors.** It broke ties by its own numbers for vertices, and not by their ids. And it left the ballast out of a manual clock's start.

## Rules that failed

- **`clock_is_real`,** in the first `expiry` and `wrong-clocks`: [the clock was up to 36 ms ahead](../bugs/slow_answers_put_the_clock_ahead.md). Fixed.
- **`nothing_crashes`,** in `copies` again: [a gateway took a killed process for a crash of its own](../bugs/gateway_did_not_say_why_a_process_ended.md). Fixed.
- **`quiet_is_quiet`,** in `timed-grid` again: 24 reads were marked and one write was refused, over 2 s after `status` was healthy. Its 17 workers and 17 clients shared seven cores. A control with the same seed, on 14 cores and slightly later code, kept every rule.
- **Rules on time,** in every run beside the test suite but `power`: reads were marked while a copy failed, and writes waited for up to 32 s. In `timed-grid` the steady writer's stopped for the last minute.
  There and in `expiry`, refusals named the memory of a cgroup of 14 GiB that several clusters shared. With the same seeds, cores of their own and 36 GiB, only the failure above remained.

## What no rule forbids

- **A forked child's first reads can be marked,** also between faults. With a timeout of 0.2 s, that client had 62 marked through relays, which is L3. But it also had 12 in `links` and one in `copies`, with no relay. We did not find out why.
- **Three reads with a timeout of 0.2 s failed** as one of two copies was paused, since the other was two positions behind. That is L17.
- **A paused gateway closes some connections** when it wakes, without answering the requests that waited on them.

## The runs

A model that had not written the code made these with `graphtide-lab chaos scenario`. Every node was its own process. Up to `power` they shared their cores with the test suite, so limits on time are judged by the later ones.

| run | commit | workers | faults | batches | rows checked |
|---|---|---|---|---|---|
| `links` | `478bbb64` | three whole copies | 13 | 14,295 | 4.2M |
| `relays` | `478bbb64` | two whole copies, two relays | 14 | 14,526 | 3.3M |
| two trials of the new checker | `4a16557b` | two whole copies; three shards | 3 | 3,069 | 1.9M |
| `expiry` | `4a16557b` | two whole copies, resized to two shards each | 14 | 11,084 | 4.3M |
| `latest`, with a manual clock | `4a16557b` | three shards, resized to one whole copy | 12 | 13,701 | 2.8M |
| `wrong-clocks` | `4a16557b` | two whole copies | 13 | 17,481 | 4.6M |
| `timed-grid` | `5b620adc` | 17 shards | 7 | 4,110 | 1.0M |
| `power` | `5b620adc` | two shards | 7 | 8,753 | 1.6M |
| `copies` | `5b620adc` and `a858f93b` | four whole copies | 5 | 16,074 | 2.1M |
| `log-links` | `5b620adc` and `a858f93b` | two whole copies, a relay | 7 | 12,749 | 2.0M |
| `copies` again | `ad1ef47f` | with a gateway of three processes | 14 | 28,040 | 4.1M |
| `relays` again | `ad1ef47f` |  | 14 | 23,328 | 3.3M |
| `links` again | `ad1ef47f` |  | 13 | 25,104 | 3.2M |
| `expiry` again | `ad1ef47f` |  | 14 | 16,921 | 3.0M |
| `timed-grid` again | `ad1ef47f` |  | 7 | 6,510 | 1.0M |
| `wrong-clocks` again | `ad1ef47f` |  | 13 | 23,213 | 4.0M |
| `latest` again | `ad1ef47f` |  | 12 | 16,129 | 2.3M |
| `gateway` | `5b0cc97c` | as `copies` | 3 | 2,990 | 0.5M |
| `typed` | `5b0cc97c` | two shards | 1 | 2,150 | 0.1M |
| `timed-grid`, on twice the cores | `b6cddcd6` | | 7 | 9,376 | 1.0M |
| **all** | | | **193** | **269,603** | **50.5M** |

**No row was wrong, no batch was lost or doubled, no position fell, and no old row was unmarked.**
*The runs with times* are all but `links`, `relays`, `copies`, `gateway` and `typed`. In each, under 1% of the positions that were read could not be judged, since no client had seen their clock.

**Not run:** times with types or attributes, TLS, S3, damaged or full disks, gluts and crowds, connectors, fleets, Ray, Feast, upgrades, `replay`, the trials, and the soak.
Nor was any graph large, any replica of over 32 workers, or any load near a rated one. Reads' latency was not judged.

## Results that the check of 0.5.0 replaced

| | result |
|---|---|
| P1 | Held (all runs). |
| P2 | Held (all runs). |
| P3 | Held (all runs). |
| P4 | Held (all runs), at a light load, and on overloaded cores. |
| P7 | Held (`latest`, `timed-grid`, `copies`), in storms. |
| P8 | Held (all runs). |
| P9 | Held (all runs). |
| P10 | Held (all runs). |
| P13 | Held (all runs). |
| P19 | Held (all runs): at worst a quarter of the tolerance. |
| P20 | Partly: held over 28,000 batches (`copies`). |
| P25 | Held (all runs). |
| P26 | Held for tokens (all runs) and forks (`copies`, `links`, `relays`). |
| P27 | Held (all runs). |
| P29 | Held (all runs). No clock was frozen. |
| P31 | Partly: held between faults, at a light load. **In doubt** for 17 shards on seven cores, where 24 reads were marked just after two recoveries (`timed-grid`; none on 14 cores), and for [a client that forks](promises-of-0.4.0.md#what-no-rule-forbids). |
| P32 | Held (`copies`, `links`, `relays`): the steady reader got no marked row. |
| P35 | Partly (all runs): nothing of an invalid batch was applied. |
| P36 | Held (all runs). |
| P37 | Partly (all runs): held for the recorded reads and writes, with 1 to 5 s of slack. |
| P47 | Held (`copies`, `links`, `timed-grid`). |
| P49 | Held for reads with a timeout of 1 s (`copies`, `links`, `relays`, `expiry`), and for two of four copies at once. A few with 0.2 s timed out: see L17. |
| P54 | Held (`expiry`, `power`, `timed-grid`): writes waited 0.7 to 1.5 s. |
| P63 | Held (the runs after `power`). |
| P81 | Held (all runs but `typed`). |
| P82 | Held (all runs but `typed`). |
| P85 | Held (`copies`, `links`, `relays`). |
| P86 | Held (`copies`, `links`, `relays`). |
| P95 | Held (all runs). |
| P97 | Held (all runs), under faults. |
| P159 | Not checked on 0.4.0. On 0.3.0: partly (`s3`, `copies`): whole copies gave exact rows after restarts with their disks, with empty ones and with old ones. |
| P182 | Partly (`copies`): held for the reads. There was no spare. |
| P184 | Hardly checked. Not the bounds, and the rule on order is off from a gateway's fault until the next fault, which was most of `gateway`. |
