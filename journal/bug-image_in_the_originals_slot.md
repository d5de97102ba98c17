# An image that was attached where the original's disk had been deleted the original's snapshots

**How it showed.** A cluster with S3 was stopped, and its disk was detached. An image of it was attached to the same machine, started and written to.
Back on its own disk, the original could never load its partition again.

**Found by.** A tester of [the fix for twins](bug-twins_delete_each_others_snapshots.md).

**Cause.** A place was a boot id, a device number and an inode. The kernel gives a free number to the next disk, so the image had all three.

**Fix.** A place also has the disk's `diskseq`, which the kernel never gives twice, and the file system's id, which tells clones apart in ZFS and Btrfs.

**Still open.** Linux before 5.15, and NFS, offer neither. There an image must not be mounted in the original's stead without a reboot. A mount's id is given
out again too, and changes whenever a container starts. `test_so_is_one_on_a_system_that_does_not_count_its_disks` is expected to fail.
The same goes for [a node that may not read `diskseq`](bug-unreadable_sys_stops_a_log_node.md).

**Test.** `test_an_image_that_gets_the_originals_device_number_is_in_another_place`. The case itself was run again with loop devices.

**Cost.** Attaching all three log disks anew now leaves one set of snapshots in the bucket, as a reboot does.
