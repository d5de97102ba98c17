# A growing graph filled the log's disks for good

**How it showed.** A new cluster was filled until writes were refused for want of room. The snapshot that would have let the log be trimmed
no longer fitted, so they stayed refused.

**Found by.** The review of `4293658`.

**Cause.** A log node kept room for twice the largest snapshot that it had, and knew nothing of the next.

**Fix.** Workers tell the sequencers how much they have grown since their snapshots. Writes stop while each log node still has room for
that, three times over in case they share a disk, and for the batches that no worker has applied.

**Test.** `tests/node/sequencer/test_disk_reports.py` has growth stop writes, and its end let them go on. `tests/e2e/test_trimming.py` hears
a real worker report it.

**Cost.** On small disks, a graph that grows quickly is held back sooner, until its next snapshot. Disks that are already wedged still need
room lent to them.
