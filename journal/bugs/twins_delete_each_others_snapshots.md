# Two clusters with one identity deleted each other's snapshots in S3

**How it showed.** Two clusters had the very same prefix, and either both were made by `4293658` or earlier, or one was a copy of the
other's disks. Each one's sweep took the other's snapshots for its own garbage. So trying the upgrade on a copy of a folder destroyed the original.

**Found by.** The author of the fix for [a wider bug](resize_deletes_snapshots_under_nested_s3_prefix.md).

**Cause.** A sweep deleted by pattern. Older clusters all have the empty identity, and an image has all that is on the disk, inodes included.

**Fix.** Each upload has a random mark in its name. The name goes into the registry before the first byte is sent, and a sweep deletes only
such names, abandoned uploads among them. That leaves the snapshots from which a copy starts, which both have recorded. So the record also says where
the log was running: each node's boot id, and its folder's device and inode. It is believed only if one node still runs there. Otherwise, or if there is no
record, the snapshot is never deleted and does not count as safe, so a worker saves another at once.

A copy that is first started after the original has replaced its snapshots still finds them gone. Nothing can know of a copy that has never run,
short of keeping every snapshot, and the original loses nothing. A machine that is cloned with its memory has the same boot id. There, as
after any deletion, the running worker saves again within seconds.

**Test.** `tests/snapshots/test_twins.py`, and the recorded cluster in `tests/cluster/test_earlier_releases.py`, which is such a copy, and used to
be required to delete the original's objects.

**Cost.** The upgrade, and each reboot of all log nodes at once, cost a save and leave [one set of snapshots](../snapshots-left-in-s3.md) in the bucket. A save takes two more
writes and a few more reads of the registry, and a key for each partition. A worker that dies while uploading for a layout that has just been dropped can leave its parts.
