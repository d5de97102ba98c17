# A burst of refused writes filled the log's disks for good

**How it showed.** The log had nearly filled its disks when ten clients each sent 7 MB. None was acknowledged, but their copies took almost all that was left. A graph of one edge could then not be saved, so the log was never trimmed.

**Found by.** The tester of the log.

**Cause.** A client with the admin token stores a batch before the sequencer refuses it, and again after each slow answer. The budget allowed 32 MiB for that, on a disk of any size.
Beyond that it ate into the 64 MiB that snapshots leave for the log, and then no snapshot was taken, however small.

**Fix.** Two changes to the budget:

- Writes stop while the disks still have a quarter of the log's size to spare, up to 4 GiB. So there is most headroom when it is the log that fills a disk, and trimming ends the refusal.
- A snapshot under 64 MiB that replaces one on the same node need leave only its own size free. It frees its predecessor, and the log.

| rejected | |
|---|---|
| Headroom as a share of the disk | A large disk that is nearly full of other things would refuse all writes to a tiny log. |
| Deleting the record batches that were never committed | They lie between committed ones, and the log's checks take a hole in a stream for damage. |

**Test.** `test_a_log_that_fills_its_disks_leaves_room_for_a_burst_until_it_is_trimmed` in `tests/node/sequencer/test_disk_reports.py`, and
`test_a_successor_fits_after_a_burst_has_eaten_into_the_logs_reserve` in `tests/snapshots/stores/test_intake.py`.

**Cost.** The log can use four fifths of its room, or all but 4 GiB.

**Second fix, in 0.7.0.** Nothing bounds what all admin clients together have on its way, so room that was only counted could still be taken. A store now holds the room of its next snapshot in a file,
and shortens that just before it lengthens an upload. A successor that fits there needs no free room at all. Its log node counts the file as free.
The room is held only within about 8 GiB of a full disk, so that others do not pay for it, and is taken only if a log node on that disk would still have what it needs.
`test_a_successor_fits_after_a_burst_has_taken_all_the_free_room` and the next test show that. The first replaces the expected failure, which had the log node hold the room.

**Its cost.** Where nodes share a disk, one's held room is not free for another, so writes stop that much sooner. Each store looks at its folder twice a second.

**Still open.** A burst that takes all the free room still stops a snapshot that has no room held: a store's first, one that has grown by over an eighth and 1 MiB, or one whose disk never had three times its size to spare.
`test_a_first_snapshot_fits_after_a_burst_has_taken_all_the_free_room` is expected to fail.

**A third fix was tried, and undone.** In `b9591871` and `7310dcb6` the sequencer told two stores the expected growth, they held that too, and each took back its room after a save.
On real processes, two partitions then saved their first snapshots with 10 MiB free, where 0.7.0 saved neither in 100 s. But it brought [two](third_store_holds_the_room_that_writes_need.md) [outages](held_room_cuts_the_backlog_of_an_outage.md), of which one was mended only in part.
And a graph that merely grew until a shared disk of 800 MiB was full could no longer save: the stores held 57 and 141 MiB, with 116 free, for a snapshot of 126. That was so in one run before the mend and one after, while 0.7.0 still saved.
By reading, a store takes all that it wants or nothing. Plain growth is likelier than an admin's burst, so the old bug is the lesser.
