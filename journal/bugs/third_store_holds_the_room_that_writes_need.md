# On a shared disk, the third store held the room that writes needed

No release had it. [The change that caused it](refused_writes_fill_the_logs_disks_for_good.md) has been undone, and with it the mend and the tests below.

**How it showed.** A local cluster had a snapshot of 60 MiB, and 297 MiB free. Its three stores held 66 MiB each, and only 1 of 20 small writes was accepted. With 12 MiB less free, only two could hold, and all 20 were. No release had this bug.

**Found by.** The tester of the [third fix for full disks](refused_writes_fill_the_logs_disks_for_good.md).

**Cause.** That fix let every store take room down to the 96 MiB at which writes stop. For two stores that costs little, since the log required their room to be free before. It never required room for a third copy.

**Fix.** The sequencer asks only two of each partition's stores to hold room: the first by name among the log nodes that report, with low disks last. Every other store has the rule of 0.7.0 again. It holds no growth, and takes room only if twice as much and 128 MiB stay free.

| rejected | |
|---|---|
| A wider margin for all stores | The first store then holds and the second cannot, which stops writes too. |
| Giving the room back when writes stop | That is when a burst would take it. |

**Test.** `test_held_room_stops_no_writes_on_a_shared_disk` in `tests/snapshots/stores/test_intake.py`, and `test_only_two_stores_that_report_room_are_asked_to_hold_it` in `tests/node/sequencer/test_disk_reports.py`. On real processes, all 20 writes are now accepted.

**Cost.** After a burst has filled the disks, a snapshot may fit on only those two stores, so it needs both to be up. A third store keeps room that it took while there was plenty, as in 0.7.0, or while it stood in for another.
