# The refused 0.5.0

CI refused 0.5.0, in three cases of `test_a_failed_audit_fails_a_soak`: a mock lacked a field that the soak had begun to use. CI had not been run on the last commit.
It was mostly speed work that had never been fully checked, so it was not mended and released. Its number is not used again.

**Its code is commit `cb3d18e0`,** which main has as an ancestor and takes nothing from. Its single commits were lost, and that one is the tree which was left. Its journal is there too.

## What it measured

| | |
|---|---|
| A window at 64 shares, over the yardstick | 1.39, 1.39 and 1.57 times, on Zen 3 |
| Memory for a share | 110 MiB at full size, and 128 at 64 shares |
| The large rig at 750,000 updates a second | 97.1% fresh, 27,658 reads refused, and a read's p99 of 144 ms. None of 400,519 checked rows was wrong. |
| A celebrity's lag, at half the rate | 2.62 and 2.67 s |
| 467 workers, offered 200,000 updates a second | 108,000 saved, and 14% fresh. That is worse than older fleets, and may be a regression. |
| Two whole copies at 500,000 a second | A soak of 15 minutes held, before the last change to the clock. |

## The bugs that it shared with 0.4.0

[The index](bugs/README.md) says which are fixed now.

| its journal's name | here |
|---|---|
| `shared_clock_expires_edges`, `clock_ran_fast_after_a_leap` | [written anew](bugs/known_k1_one_clock_expires_edges.md) |
| `dead_letter_is_applied_later` | [the dead letter](bugs/known_k42_dead_letter_is_applied_after_all.md) |
| `copy_on_a_log_node_stops_writes` | [the same name](bugs/copy_on_a_log_node_stops_writes.md) |
| `giant_window_makes_reads_fail` | [the same name](bugs/giant_window_makes_reads_fail.md) |
| `failover_waited_for_a_resting_copy` | [losing one copy](bugs/known_k36_losing_one_copy_fails_reads.md) |
| `forked_child_had_its_first_reads_marked` | [a forked child's rows](bugs/known_k43_forked_childs_rows_are_marked.md) |
| `a_crowd_goes_round_its_relays` | [the same name](bugs/a_crowd_goes_round_its_relays.md) |
| `a_crowd_never_gets_into_the_log` | [the same name](bugs/a_crowd_never_gets_into_the_log.md) |
| `early_callers_starve_a_worker` | [the same name](bugs/early_callers_starve_a_worker.md) |
| `a_slow_loader_fails_the_load` | [the same name](bugs/a_slow_loader_fails_the_load.md) |
| `up_failed_when_its_compiler_was_killed` | [the same name](bugs/up_failed_when_its_compiler_was_killed.md) |
| `trouble_after_recovery_on_full_cores` | [the same name](bugs/trouble_after_recovery_on_full_cores.md) |
| `gateway_rule_was_off_after_faults` | [the same name](bugs/gateway_rule_was_off_after_faults.md) |
| `sequencers_depose_each_other`, which it did not fix | [the same name](bugs/sequencers_depose_each_other.md) |
