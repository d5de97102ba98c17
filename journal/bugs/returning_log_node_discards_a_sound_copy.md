# A log node that returned called its sound copy damaged, and discarded it

**How it showed.** A log node was away while the log was trimmed. Seconds after its return `status` was healthy, and then the node said that a block `has changed`.

**Found by.** The checker of the promises.

**Cause.** The scrubber took the same inode for the same file. A server that replays its trims replaces a block many times in 0.2 s, and ext4 gives out inodes again.

**Fix.** The scrubber keeps each block open, so no other file can get its inode.

**Test.** `test_a_block_that_is_replaced_twice_between_two_looks_has_not_changed`, which can fail only where inodes are reused.

**Cost.** A descriptor for each block, for which a log node raises its limit. Beyond half of that limit, blocks are checked by the server's checksums alone.
The room of a trimmed block is free about 0.2 s later.
