# A log node that might not read `/sys` did not start

**How it showed.** Where a confinement policy denies `/sys/dev`, `up` said that a log node keeps failing, with a `PermissionError` for `diskseq`.
`32cb6ec` started there.

**Found by.** A tester of [the fix for images of disks](image_in_the_originals_slot.md).

**Cause.** That fix allowed for a `diskseq` that is missing, but not for one that cannot be read.

**Fix.** Both are treated alike, as they already were for the boot id.

**Test.** `test_a_node_that_may_not_read_the_count_of_disks_has_a_place_all_the_same` in `tests/snapshots/test_twins.py`. The case itself was run again.

**Cost.** Such a node cannot tell an image from its disk, and so [takes it for one at each start](image_in_the_originals_slot.md).
