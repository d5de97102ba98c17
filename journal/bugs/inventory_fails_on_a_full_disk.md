# A log node with no room to mark a loss did not wait for room

**Found by.** The tester of damaged disks, by reading. No release has it.

**How it showed.** With an injected `ENOSPC`, preparing the disk raised an error that ends the node's process. We did not reproduce it on a real full disk.

**Cause.** The node waits for room, then for its peers, and then marks the streams that have lost records. The disk can fill up in between.

**Fix.** It waits for room again, and repeats the inventory. It must not go on without the mark, since the server's next snapshot would hide the loss.

**Test.** `test_a_disk_that_is_too_full_for_the_mark_delays_the_start` in `tests/log/nats/test_inventory.py`.

**Cost.** None.
