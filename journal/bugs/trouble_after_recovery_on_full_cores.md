# On full cores, reads were marked and writes refused after a recovery

**How it showed.** `timed-grid` broke `quiet_is_quiet` with 17 workers and their clients on seven cores: 24 reads were marked and a write was refused, over 2 s after `status` was healthy.

**Found by.** [The check of 0.4.0's promises](../runs/promises-of-0.4.0.md). Its record was not kept. So we ran four of its faults with the same seed and clients, and six workers, on three cores that were 91 to 99% busy. Those runs were on the code of the refused 0.5.0, from which the fix comes.

| run | code | `quiet_is_quiet` | workers that starved again after a minute |
|---|---|---|---|
| 1, beside a type checker and tests | before | broken: 570 marks, one refusal | 6, most of them twice |
| 2 | with the fix | broken: no mark, 4 refusals | 0 |
| 3 | before | kept | 4, while `status` was unhealthy anyway |

Runs 1 and 2 also missed `restarts_in_time`, with 11.3 and 11.6 s, and run 1 two more rules on time. So these runs show the causes, and do not show that the rule now holds.

| cause | |
|---|---|
| A starved dataflow [moves to normal priority](../sharing-a-core.md#starved-by-other-programs), but went back after a minute by a timer. One starved worker holds up its whole replica, so 17 could do that 17 times a minute. In run 1, marks three times ended within 3 s of the last worker's move. | **Fixed.** It goes on counting its waits at normal priority, and stays there while nine times those would be starvation. |
| A new worker begins niced, and can move only between windows. One ran for 0.2 s of its joining, and waited for 3.3. | **Fixed in 0.8.0.** It first works for 0.1 s at normal priority, and joins at that priority if the same rule says that it would starve. It can also move between the windows of its replay. A load that begins during the joining still slows it. A thread cannot take its niceness back without a privilege, and beginning at normal priority would let a recovering replica starve a healthy one. |
| After so slow a recovery [writes are paced](../pacing-writes.md), until none has waited for 8 s. The pace is twice what the workers were last given, even when their windows are short again. So a burst waits, and a write with a timeout of 0.5 s is refused. | **Fixed.** Pacing ends once windows have been under 0.6 s for 2 s, and no write has waited for 1 s. Busy workers keep the 8 s, since pacing that ends too soon lets bursts in. We inferred this cause for run 2, whose refusals said that the workers were behind when no row was stale, and have not repeated that run. |

**Test.** `test_normal_priority_lasts_for_as_long_as_other_programs_keep_the_cores_busy`. `test_a_burst_does_not_wait_for_workers_that_have_long_caught_up` and `test_a_lull_does_not_end_the_pacing_of_busy_workers`. `test_a_new_worker_joins_and_replays_at_normal_priority_on_busy_cores`.

**Cost.** A worker starts 0.1 s later. Workers that crowd each other may keep each other at normal priority after the other program has gone. When we last measured that, it took the reads' p99 from 13 to 18 ms.
