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

**Third fix, in 0.8.0.** A burst still stopped a snapshot that had no room held.

| which | now |
|---|---|
| A store's first, or one that had grown by over an eighth | Twice a second, the sequencer tells two of the log's stores the growth that workers report, plus its backlog of additions. They hold that too. |
| One whose upload asks for more than it will take | A store goes by what the last upload asked for. |
| One on a disk that never had three times its size to spare | Those two take the room whenever the log keeps its 96 MiB. A log node no longer needs free room as well for what its store holds. |
| Another partition's, after one save had used the room | A store takes back what it lent, out of the copy that it deletes, however full the disk is. |

The last tests of `tests/snapshots/stores/test_intake.py` show these. On real processes, two partitions grew from nothing to 20 MiB each, and a file then took all but 10 MiB of each disk.
With 0.7.0 neither was saved in 100 s. Now both were, and the log was trimmed.

**Its cost.** Within about 8 GiB of a full disk, growth and a backlog of additions are counted once more for each of two copies, so [writes stop sooner](held_room_cuts_the_backlog_of_an_outage.md). Log nodes on one disk need 2.25 snapshots free, where they needed 2. On its own disk, one needs 1.125.

**The limit.** Growth is held about a second after it is accepted. Until then it has to fit in the spare eighth, or 2 MiB. `test_a_snapshot_fits_after_a_burst_that_came_before_its_growth_was_held` is the expected failure. A burst that goes on while a replaced copy is being deleted can take some of that copy's room.
