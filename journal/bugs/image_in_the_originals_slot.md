# An image that was attached where the original's disk had been deleted the original's snapshots

**How it showed.** A cluster with S3 was stopped, and its disk was detached. An image of it was attached to the same machine, started and written to.
Back on its own disk, the original could never load its partition again.

**Found by.** A tester of [the fix for twins](twins_delete_each_others_snapshots.md).

**Cause.** A place was a boot id, a device number and an inode. The kernel gives a free number to the next disk, so the image had all three.

**Fix.** A place also has the disk's `diskseq`, which the kernel never gives twice in one boot. A node that cannot read both that and the boot id has no proof,
so it draws a new place each time that it starts. That is so on NFS, ZFS and Btrfs, before Linux 5.15, and [where `/sys` is hidden](unreadable_sys_stops_a_log_node.md).
A mount's id is given out again, and a block-level image has its original's file system id, so neither would do.

A worker also believed every place that it had ever heard of, so one that kept running while the log's disks were exchanged deleted the snapshot on any system.
It now asks again before each sweep.

**Test.** In `tests/snapshots/test_twins.py`: `test_an_image_that_gets_the_originals_device_number_is_in_another_place` and the four after it.
The case itself was run again with loop devices, with `/sys` and without.

**Cost.** Attaching all three log disks anew now leaves one set of snapshots in the bucket, as a reboot does, even beside running workers. Without `diskseq`, so does
each restart of all three log nodes. Each sweep waits for one node's answer.
