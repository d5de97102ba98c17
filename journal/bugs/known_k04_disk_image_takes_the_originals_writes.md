# An image of a disk acknowledged the original's writes

**Fixed,** except for a clone of the whole machine that keeps its id.

**How it showed.** A stopped cluster's disk was cloned, and mounted at another path. A plain `up` started it on the original's ports and tokens.

**Found by.** The review of 0.4.0. The tester of the operator's tools reproduced it.

**Cause.** The stamp had only an inode and a file's times, which an image keeps.

**Fix.** Each `up` also records the *mounting*, which is the machine's id and the mount point, and the *attachment*, which is the boot, the device and the kernel's count of disks.

| | mounting | attachment | |
|---|---|---|---|
| a rename | the same | the same | starts |
| a reboot | the same | another | starts |
| a mount in a container | another | the same | starts |
| an image at another path, or on another machine | another | another | needs `--copy` or `--moved` |

The folder's path would not do for the first, since a rename and then a reboot would be refused.

**Why the rest stays.** A clone of the whole machine differs only in its boot id, as a machine that rebooted does, and that must start by itself.

**Test.** The four tests from `test_an_image_of_the_disk_is_refused_where_it_is_mounted_elsewhere` on. The last is the expected failure.

**Cost.** A disk that is moved to another machine or mount point needs `--moved`. After a reboot, a client in a container gets `CopiedFolder` until `up` has run.
A folder of 0.4.0 is protected from its first `up` with this release.
