# Another cluster's log was deleted if its disk was full

**How it showed.** After a restore, one log node was started on its disk from before, with 2 MB free. Its files were deleted. With room
on the disk they were moved to `another-log-*`, as [the documents](../../docs/log.md#when-a-log-node-does-not-start) say.

**Found by.** A tester of the log, from an earlier tester's lead.

**Cause.** A node waits for room before it compares its log with its peers'. While it waits, it discards its copy if a fresh one would fit.

**Fix.** It now compares the logs before that too, and sets another cluster's aside.

**Test.** `test_it_is_not_deleted_to_make_room_on_a_full_disk` in `tests/log/nats/test_other_logs.py`.

**Cost.** That makes no room, so the node stays down until an operator moves or deletes those files. Its output says where they are.
