# Held room cut the backlog that an outage may have

No release had it. [The change that caused it](refused_writes_fill_the_logs_disks_for_good.md) has been undone, and with it the mend and the tests below.

**How it showed.** A local cluster had a disk of 800 MiB, and its worker was paused. Removals were refused after 88 MiB, where 0.7.0 accepted 149 MiB. Each store held 98 MiB, for a snapshot of under 1 MiB.

**Found by.** The tester of the [third fix for full disks](refused_writes_fill_the_logs_disks_for_good.md).

**Cause.** The sequencer told all three stores to hold the whole backlog as growth, whatever its batches did.

**Fix.** Only cuts that have additions count, and [only two stores](third_store_holds_the_room_that_writes_need.md) hold their room. That disk now takes 153 MiB of removals.

**Test.** `test_batches_that_no_worker_has_applied_count_as_growth_until_they_are` in `tests/node/sequencer/test_disk_reports.py`.

**Cost.** The sequencer keeps one more number for each cut.

**What is open.** Growth, and cuts that have any addition, are held and must be free as well. So a nearly full disk takes fewer of them than in 0.7.0.
The second case of `test_held_room_stops_no_writes_on_a_shared_disk` in `tests/snapshots/stores/test_intake.py` is the expected failure.

| rejected | |
|---|---|
| Holding no backlog | A burst could then block the next snapshot for good. This refusal ends when the worker is back and has saved. |
| Taking held growth off the room that must be free | Stores extend what they hold out of that room, so the last writes would have none held. |
