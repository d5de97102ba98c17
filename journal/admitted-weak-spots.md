# What became of the weak spots that we had admitted

The review of `4293658` collected 42 weak spots from our own documents and notes. These became bugs, each with a file of its own.

| | |
|---|---|
| an old log disk could vote | [old disk joins after 30 s and loses writes](bugs/old_disk_joins_after_30_s_and_loses_writes.md), [damaged disk outranks a sound one after a power loss](bugs/damaged_disk_outranks_a_sound_one_after_a_power_loss.md) |
| copies are compared by counts | [registry goes back to an older value](bugs/registry_goes_back_to_an_older_value.md) |
| rot in a running server | [block rots in a running server](bugs/block_rots_in_a_running_server.md) |
| foreign servers may not sync | [foreign servers may not sync](bugs/foreign_servers_may_not_sync.md) |
| commits had no checksum | [commits have no checksum](bugs/commits_have_no_checksum.md) |
| `ingest` after a move or a kill | [ingest applies a moved file again](bugs/ingest_applies_a_moved_file_again.md), [ingest rerun stops after a late request](bugs/ingest_rerun_stops_after_a_late_request.md) |
| snapshots on retired machines | [rollout leaves snapshots on old machines](bugs/rollout_leaves_snapshots_on_old_machines.md) |
| export | [export misses what python decides](bugs/export_misses_what_python_decides.md), [gcn averages the weights of self loops](bugs/gcn_averages_the_weights_of_self_loops.md), [products magnify rounding](bugs/products_magnify_rounding.md) |
| a frozen clock (partly open) | [frozen clock leaves rows unmarked](bugs/frozen_clock_leaves_rows_unmarked.md) |
| replicas that disagree | [replicas that disagree go on serving](bugs/replicas_that_disagree_go_on_serving.md) |
| memory | [removed vertices fill a worker and writes stay refused](bugs/removed_vertices_fill_a_worker_and_writes_stay_refused.md), [two cases were beyond the reserve](bugs/two_cases_were_beyond_the_reserve.md), [worker that catches up between deaths is not named](bugs/worker_that_catches_up_between_deaths_is_not_named.md) |
| failed reads with no fault | [relay that keeps up refuses reads](bugs/relay_that_keeps_up_refuses_reads.md) |
| hashed ids (no fix is possible) | [hashed ids can collide](bugs/hashed_ids_can_collide.md) |
| recoveries and disks | [slow recovery never ends](bugs/slow_recovery_never_ends.md), [spare evicts a living worker](bugs/spare_evicts_a_living_worker.md), [slow store fills a healthy disk](bugs/slow_store_fills_a_healthy_disk.md), [growing graph wedges the logs disks](bugs/growing_graph_wedges_the_logs_disks.md) |
| an early resize | [resize never revises its plan](bugs/resize_never_revises_its_plan.md) |
| a restart during another outage (partly open) | [crash during a refill stops writes for 35 s](bugs/crash_during_a_refill_stops_writes_for_35_s.md), [node restarts while another is away](bugs/node_restarts_while_another_is_away.md) |
| a writer that ignores refusals | [writer that ignores refusals fills the disks](bugs/writer_that_ignores_refusals_fills_the_disks.md) |
| stragglers | [worker far from the log is never replaced](bugs/worker_far_from_the_log_is_never_replaced.md), [ray never replaces a straggler](bugs/ray_never_replaces_a_straggler.md), [evicted straggler takes a dead workers place](bugs/evicted_straggler_takes_a_dead_workers_place.md) |

## What was left as it is

None of these has been seen to lose data or give a wrong answer within [what is assumed](../docs/guarantees.md#what-is-assumed).

| | why |
|---|---|
| A second lost disk, damage to every copy of a snapshot, or an old disk in someone else's NATS server | They are beyond the loss of one machine, or beyond our control. |
| A window's checksum does not cover everything, and one wrong mirror in 65,536 passes an audit | Both look for bugs of our own. No promise rests on them. |
| `status` can miss a copy for 0.2 s; a log node just under 150 ms away, or short of CPU, goes on leading | They are [listed](../docs/known-issues.md). A sharper rule would blame sound nodes. |
| A dump among many workers may begin again; a killed `resize` keeps the log until it is run again; an old `ingest` waits through an upgrade | Each is documented with its remedy. We have not tried to fix them. |
| On Ray a log node is never moved; leaders are not spread out again | Those would be features. |
| A fork while the caller's own thread holds a lock of OpenSSL or the resolver | Only our own threads' locks can be guarded. |
| JetStream's deadlock on a full disk; stalls at 931 workers | We cannot provoke the first, or run the second on one machine. |
