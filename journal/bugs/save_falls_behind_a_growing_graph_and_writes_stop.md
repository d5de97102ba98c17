# A save fell behind a growing graph, and writes stopped

**How it showed.** Across machines, a worker with one core was given 70,000 new vertices a second. Its save never ended, the log filled its disks, and writes were refused for a minute.

**Found by.** The tester of the log.

**Cause.** A save's pace was fixed when it began, here at 3 MB/s. It ends only at the graph's last vertex, and the graph grew by 5 MB/s.

**Fix.** The pace is set anew five times a second. It adds twice the rate at which the graph has grown since the save began, since sizes are estimates.
While the log asks for snapshots, which it does once it has a third of its room, a save goes at 250 MB/s or more.

**Test.** `test_a_save_goes_faster_when_it_must` in `tests/node/worker/test_snapshotter.py`.

**Cost.** Such saves take more from the windows, up to the usual 0.2 s after each.
