# A second worker gave a small, full cluster little room

**How it showed.** One worker of two cores was filled under a limit of 500 MiB, and the cluster was resized to two. Those were at 92%, and refused 20,000 edges.

**Found by.** `test_growth_is_refused_in_time_and_removals_recovery_and_resizing_go_on`, in one run of CI.

**Cause.** Every worker with a peer reserved 16 MiB a core for each of three stages of the exchange. But up to 16 workers have no middle stage.
That was hidden while the reserve for the largest batch was as large. [Once that had gone](smallest_memory_limits_leave_no_room.md), a lone worker took
105,000 edges instead of 70,000, and two workers had to hold them beside the same reserve as before.

**Fix.** Only the stages that a replica has are reserved for. After that resize there was room for 36,000 additions at `3266c08`, and for 23,500 without this fix. Now there is room for about 50,000.
Two such workers were filled, and then lost their hubs and all other vertices during snapshots and dumps. They peaked at 326 MiB.

**Test.** That one, and `test_buffers_are_reserved_only_for_the_stages_that_an_exchange_has` in `tests/dataflow/test_reserve.py`.

**Cost.** None.
