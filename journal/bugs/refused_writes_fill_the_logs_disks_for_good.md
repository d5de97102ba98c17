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
| A file that holds the next snapshot's room | It would be a whole fix. But it must follow the graph's growth, pass to the upload without a gap, and be counted by other nodes on the same disk. We did not build it. |

**Test.** `test_a_log_that_fills_its_disks_leaves_room_for_a_burst_until_it_is_trimmed` in `tests/node/sequencer/test_disk_reports.py`, and
`test_a_successor_fits_after_a_burst_has_eaten_into_the_logs_reserve` in `tests/snapshots/stores/test_intake.py`.

**Cost.** The log can use four fifths of its room, or all but 4 GiB.

**Still open.** Nothing bounds what all admin clients together have on its way. A burst that takes the headroom and the snapshot's room too still stops writes until a disk is made larger.
`test_a_successor_fits_after_a_burst_has_taken_all_the_free_room`, in the second file, is expected to fail.
