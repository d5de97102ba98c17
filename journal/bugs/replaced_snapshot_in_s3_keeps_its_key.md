# The log kept the keys of replaced snapshots

**How it showed.** Eight snapshots after a vertex was removed, its features could be decrypted from objects that lingered in the bucket, with a key that the registry still served.

**Found by.** The tester of the log.

**Cause.** The record of a partition's uploads held each blob with its key. It keeps the last four even once they are deleted, and all that cannot be.

**Fix.** Garbage loses its key before the bucket is asked to delete it. Each worker also drops such keys when it first sees a snapshot.
That covers a saver that died before it swept, a blob that was spared for a reader, and the records of earlier releases.

We did not leave the key out from the start. Earlier releases compare blobs with their keys, so a paused worker of one would take a keyless record of the current snapshot for garbage, and delete it.

**Test.** `test_a_snapshot_loses_its_key_when_it_is_replaced_and_can_still_be_deleted` in `tests/snapshots/test_leftovers.py`.

**Cost.** One more write to the registry for each snapshot, and one more read by each of its workers.

**Still open.** We tried to fix neither of these.

- The key's bytes stay in the log nodes' files until NATS compacts them. Erasing one record would not erase its entry in Raft's log. `test_no_file_of_the_log_has_the_key_of_a_replaced_snapshot`, in the same file, is expected to fail.
- A removed vertex that was split keeps its id on the registry's split list for 1,024 quiet windows, and then until newer snapshots are saved. `test_a_removed_vertex_may_leave_at_once` in `tests/dataflow/test_vertex_cuts.py` is expected to fail.

The set that a reboot of all log nodes leaves in the bucket [cannot be deleted safely](../snapshots-left-in-s3.md).
