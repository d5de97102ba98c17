# On Ray, the placer threw away stores that held the only snapshots

**How it showed.** Three machines with 17 workers lost power for 30 s. They came back with their disks, and the graph could never be read
again.

**Found by.** The review of `4293658`.

**Cause.** The placer gave up on a silent worker's whole node. Its replacement has a new name, and so a new folder, and the old store never
ran again.

**Fix.** The placer remembers whom it gave up on, and runs each one's store alone, in the same folder, whenever its machine is there. The
store is retired, so its copies are made again elsewhere. It is forgotten once every snapshot is safe and names it no more.

**Test.** `tests/snapshots/test_placement.py` has the placer lose three workers whose stores hold every copy.

**Cost.** The placer's file has a new field. Losing a worker closes the uploads in progress, so some snapshots come an interval later.
