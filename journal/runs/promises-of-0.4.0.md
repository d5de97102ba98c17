# The check of 0.4.0's promises

[The list of promises](../promises-of-0.9.0.md#the-runs) has the runs' sizes and each result. This page has what they did, and what went less well.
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
