# An image of a disk acknowledged the original's writes

**No fix** for a clone of the whole machine that keeps its id. That it is started with `--copy` is [an assumption](../../docs/guarantees.md#what-is-assumed). Any other image is refused.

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

**Why the rest cannot be fixed.** Take a stopped cluster on a virtual machine, and two histories.

1. The machine boots, and `up` runs.
2. The machine is cloned with its definition: its disks, their serial numbers, its UUID and its network addresses. The clone boots on a network of its own, and `up` runs there.

`up` can read the disks, the hardware's description, the clocks, random numbers and the network. The first three can be equal in both histories. The boot id is a fresh random number in both.
No message comes from the original in either, since it is off. So every run of the second history is a possible run of the first, in which the contract has `up` start the cluster with no option, and its clients' tokens go on working.
It must then acknowledge the same write in the second. Only a witness outside the machine could tell them apart, and a cluster on one machine has none.

**A clone with another hardware UUID or network address** has a good twin too: the original, with its network card replaced or its virtual machine defined anew. Comparing those would stop both, and still miss the exact clone.
We choose not to: only root can read the first, and the second changes on ordinary reboots of containers and laptops, which would then need an operator.

**Test.** The four tests from `test_an_image_of_the_disk_is_refused_where_it_is_mounted_elsewhere` on. The last tests the assumption.

**Cost.** A disk that is moved to another machine or mount point needs `--moved`. After a reboot, a client in a container gets `CopiedFolder` until `up` has run.
A folder of 0.4.0 is protected from its first `up` with this release.
