# The check of 0.3.0's promises

[The list of promises](../promises-of-0.9.0.md#the-runs) has the runs' sizes and each result. This page has what they did, and what went less well.
Up to `disks`, the test suite ran on the same machine, whose load average was 35 to 180 on 32 cores. The last two ran beside the full-size graph.

## The faults

| run, seed | `up` | faults, in order |
|---|---|---|
| `copies`, 532216 | `--workers 1 --cores 3 --replicas 2` | `storm+kill worker`, `pause worker`, `wipe worker`, `swarm+kill sequencer`, `storm+kill_all_workers`, `rewind worker`, `pause_whole_log`, `kill_everything` |
| `paced`, 101155 | its own | its own |
| `typed`, 762232 and 494695 | `--workers 2 --cores 2 --spares 1` | its own |
| `glut`, 757898 | `--workers 2 --cores 1` | in gluts, `kill sequencer`, `pause_sequencer sequencer`, `kill order`, `kill worker` |
| `s3`, 47562 | `--workers 1 --replicas 2 --cores 1 --tls --snapshot-interval 3` | `kill worker`, `hold_snapshots`, `empty_bucket`, `wipe worker`, `kill_everything` |
| `shards`, 909730 (`storm-wide`) | `--workers 2 --cores 2 --replicas 2` | in storms, `pause_then_kill worker`, `volley`, `wipe worker`; `crowd+hiccups`, `flood`, `resize --workers 1 --cores 4` |
| `disks`, 805093 | its own | `power order`, `storm+power_everything`, `fill_one sequencer`, `fill_two`, `freeze order`, `power_everything` |
| `resized`, 648476 | `--workers 2 --cores 2` | `storm+pause_then_kill worker`, `resize --workers 1 --cores 4`, `resize --workers 3 --cores 1`, `kill_all_workers` |
| `last`, 533083 | `--workers 1 --cores 2` | `glut+kill sequencer`, `giants+kill sequencer`, `storm+kill_all_workers`, `kill worker` |

No scenario wrote enough to be paced, or had a vertex large enough to take turns. So we added the loads `glut` and `giants`, and had the sequencers note each second in which they made a batch wait.
Giants waited at the faults under that load. In `paced`, the glut offered 650 batches a second to workers that ran a tenth of the time, so most faults fell in the first stop, and hardly anything was paced.
We lowered it to 140 before we had that run's verdict. In `glut`, `kill order` and `kill worker` then fell while batches were being paced, and the two faults of the sequencer in or just after a stop.
In `last`, the sequencer was killed while it was pacing, and writes waited 0.9 s.

## Runs that failed

- **The first typed cluster could not start.** The warm-up removed a vertex without giving its type. Another tester had just found the same, and `c21eac2f` fixed it.
- **`fails_over_in_2_s` failed once each in `paced` and `glut`,** with 14.1 and 13.2 s between two acknowledgements. The rule was wrong for the new load: writes had been refused for lag since 9 and 12 s *before* the kill.
  In a glut it now counts the sequencer's refusals as answers, with the same limit. Someone else checked that change. Its cost is that a sequencer which answers and saves nothing is caught there at 10 s, and not at 2.5.
- **`shards` ended at its resize,** which was refused: the new worker was at 98% of 1,291 MiB, its share of a cgroup that two clusters and a judge were using. The refusal is as documented.
  So there was no last backup, and `saved`, `converges` and `recovers` failed for lack of it. Its 4.0M rows were right. We did not repeat it; `resized` is another run, at width 16.
- **One planted error was missed:** a wait of 4.1 s, planted in a glut, where no rule limits it to 4. It is now planted only in a fault that has that limit. The other 27 were caught.

`s3` repeated the command and the seed of its author's run, in which writes had waited 4.4 s in `hold_snapshots`, and the cluster was whole after 35.7 s, on three full cores.
On twelve that were 71% busy, and on later code, those were 0.2 and 7.1 s.

## No kernel compiles late

A killed worker had taken 14.7 s to be fresh, of which 8 were unexplained. Our guess was a kernel outside the warm-up. It was wrong.
In every run but `copies`, a hook in each worker noted any kernel that was compiled or loaded outside the warm-up. There were four, of the crew and of the read threads, and all as the process started.
With an empty cache the crew's cost 0.6 s and 11 MiB.

We ran `bench steady --shares 5 --cores 1 --rate 2k --read-rate 2k --fault worker --seconds 45` once, at `444a821a` and a load average of 130. It missed the limit too, with 10.3 s.
The time that the log gives to neither replay nor rebuilding is the restore: 5.6 s, of which it ran for 3.1 and waited 2.4 for a core. That is 0.6 s for each share on one core. We ran no control on a quiet machine.

## What was slow

No rule was broken by any of these.

- **The first stop of an overload lasts as long as its ratio.** The log accepts all that comes for 2.5 s. At ten times the workers' rate, writes were then refused for over 12 s.
  A new sequencer knows neither the rate nor the backlog's age, so it accepts such a burst again.
- **Once paced, writes were even:** 4 to 16 batches in each of 16 seconds, which is about the floor of 1 MB/s. A lone small writer was served in 15 of them.
- **A worker's room still ends writes in an outage, long before the backlog does,** as [in 0.2.0](promises-of-0.2.0.md#what-was-slow). One at 15% of 5 GiB allowed 1.8M additions.

## The tests that the rewrite had changed

We read every change since `8dc54b33` to the tests of the log, the dataflow, the gateway, the worker and the lab. Most follow new names. These asserted less:

| test | what it had lost | now |
|---|---|---|
| `test_a_worker_holds_one_copy_and_not_for_ever` | A copy that nobody fetches must expire too. | restored |
| `test_putting_an_edge_back_takes_no_memory_for_each_of_its_copies` | It measured a second call on the same graph, which hides what the first keeps. | restored |
| `test_a_save_takes_what_was_expected_and_is_freed_without_the_collector` | The upper bound on the price, which was 15 times the peak. It also failed, on 20 KB of small objects. | Both old bounds hold, with a full queue on 8M edges. |
| `test_a_window_that_turns_out_dense_has_applied_no_delta` | It changes 1,000 rows, and not 10. | Left: a few rows with many arcs now take deltas by design, and the bits are the same. |

## The results that the next check replaced

| | result |
|---|---|
| P1 | Held (all runs). |
| P2 | Held (all runs but `shards`, which never became quiet). |
| P3 | Held (all runs). |
| P4 | Held (all runs), at a light load, and in gluts on slowed workers (`paced`, `glut`, `last`). |
| P7 | Held (`copies`, `shards`, `resized`), in storms. |
| P8 | Held (all runs). |
| P9 | Held (all runs). |
| P10 | Held (all runs). |
| P11 | Partly: held for a log node's old disk (`typed`), and for a worker's empty and old ones (`copies`, `s3`). |
| P12 | Held (`disks`), with unsynced writes dropped. |
| P13 | Held for 6,659 repeats (all runs). |
| P19 | Held (all runs): at worst 0.2 of the tolerance. |
| P20 | Partly: held over 18,000 batches (`paced`). |
| P25 | Held (all runs). |
| P26 | Held for tokens (all runs) and forks (all but `typed`). |
| P27 | Held (all runs). |
| P29 | Held (all runs): the oldest unmarked row was 1.97 s old. No clock was frozen. |
| P30 | Not checked on 0.3.0. From `821b3bc3` on: held (`clocks`): wall clocks were moved by 3 s, 3 hours and 30 years. Not those of NATS's servers, or of clients |
| P31 | Partly (the timed runs): held for about two minutes between faults, at a light load. |
| P32 | Held (`copies`, `s3`): the steady reader got no marked row in any fault of one copy. |
| P33 | Held (`copies`): while the whole log was paused, reads were marked, and none failed. |
| P34 | Held for 8,412 refusals (all runs). |
| P35 | Partly (all runs): nothing of an invalid batch was applied. |
| P36 | Held (all runs). |
| P37 | Partly (all runs): held for the recorded reads and writes, with 1 to 5 s of slack. |
| P42 | Held (all runs). |
| P45 | **In doubt.** Writes went on in most faults. But while a worker is away, the graph may grow only by [what its last report allowed](promises-of-0.3.0.md#what-was-slow): in `paced`, 1.8M additions at 15% of 5 GiB. |
| P47 | Partly (`copies`, `typed`, `shards`): held for pauses. |
| P48 | Partly (`copies`, `typed`, `resized`): held for all workers at once, but not for all their disks. |
| P49 | Held for whole copies (`copies`, `s3`). **In doubt** for shards: in storms on full cores, 8 reads were marked and 4 failed in two faults (`shards`), with no control. |
| P53 | Not checked on 0.3.0. At `8c92d55d`: partly (`gray-relays`): no read failed while a relay was killed or cut off |
| P54 | Held (the timed runs): writes waited 0.7 to 1.3 s. In a glut they may go on being refused for lag. |
| P55 | Partly (`disks`): writes waited 1.4 s for a disk that hung. [Known issues](../../docs/known-issues.md) break it on full cores. |
| P56 | Not checked on 0.3.0. On 0.2.0: partly (`drawn`): held once, for the rows. |
| P57 | Partly (`typed`): held for an old disk. |
| P59 | Partly (`disks`): held twice, and writes waited under 7 s. No disk was empty. |
| P63 | Held (the timed runs). |
| P65 | Held (`copies`, `typed`, `s3`, `disks`). No option differed. |
| P76 | Partly (`resized`): held for two resizes, with a worker killed in each. In `shards`, a resize onto too little memory was refused. |
| P77 | Not checked on 0.3.0. On 0.2.0: partly (`replace`): each row was of the model that its result named, through four models. |
| P81 | Held (the timed runs). |
| P82 | Held (the timed runs). |
| P83 | Held (the timed runs). |
| P85 | Held (the timed runs). |
| P86 | Held (the timed runs). |
| P95 | Held for 69 dumps (all runs). |
| P97 | Held for 37 backups under faults (the timed runs), and the last of every run that finished. |
