# The log kept the keys of replaced snapshots

**How it showed.** Eight snapshots after a vertex was removed, its features could be decrypted from objects that lingered in the bucket, with a key that the registry still served.

**Found by.** The tester of the log.

**Cause.** The record of a partition's uploads held each blob with its key. It keeps the last four even once they are deleted, and all that cannot be.

**Fix.** Garbage loses its key before the bucket is asked to delete it. Each worker also drops such keys when it first sees a snapshot.
That covers a saver that died before it swept, a blob that was spared for a reader, and the records of earlier releases.

We did not leave the key out from the start. Earlier releases compare blobs with their keys, so a paused worker of one would take a keyless record of the current snapshot for garbage, and delete it.

**Test.** `test_a_snapshot_loses_its_key_when_it_is_replaced_and_can_still_be_deleted` in `tests/snapshots/test_leftovers.py`.

**Cost.** One more write to the registry for each snapshot, and one more read by each of its workers.

## A removed vertex's id stayed on the split list

**Cause.** It left like any other vertex: after 1,024 quiet windows, and then newer snapshots. A cluster that nobody writes to has neither, so there it stayed for ever.

**Fix.** Worker 0 counts a listed vertex that was removed, and has no edges again, as having long been quiet. If the log then stands still for 10 s, it asks for the smallest audit, which gives the workers a window and a new position to save.
The vertex still leaves in two steps, since older snapshots lack its edges.

We did not let every listed vertex without edges leave. Worker 0 sees only a sample, so a small and busy one could come and go.

**Tests.** `test_a_removed_vertex_may_leave_at_once` and the next in `tests/dataflow/test_vertex_cuts.py`, and `test_a_removed_vertex_leaves_the_registry_of_an_idle_cluster` in `tests/e2e/test_unsplit.py`.

**Cost.** While any vertex is split, worker 0 makes one more pass over its records. An idle cluster saves one more round of snapshots.

**A restart forgot the removal.** Only memory held it until the vertex was marked as leaving, which waited for any others to leave. After a restart from a later snapshot, the id waited its 1,024 windows.
Now worker 0 marks it before any snapshot of its own counts, so either the registry has the removal or a replay shows it. It joins those that are leaving, whose wait begins again.
Holding the snapshot back would deadlock, since they wait for snapshots. Noting the removal in the snapshot would put the id there. The test is `test_a_split_vertexs_removal_is_stored_before_a_snapshot_counts`.

**Still open.** The replaced list's bytes stay in the log's files, as a key's do.

## Still open: the key's bytes in the log's files

They stay until NATS compacts the files. `test_no_file_of_the_log_has_the_key_of_a_replaced_snapshot`, in `tests/snapshots/test_leftovers.py`, is expected to fail.

We tried JetStream's erasing delete, `STREAM.MSG.DELETE`, on a nearly idle log of three nodes, and searched their files every 50 s. That was one run.

| a value that was | in the registry's files | in Raft's log |
|---|---|---|
| replaced, as keys are | on all three nodes after 300 s, when the run ended | on all three after 100 s, on one after 150 s, on none after 200 s |
| erased | on none after 2 s | the same |

So erasing would shorten the stay to minutes, on nodes that run, and not end it. It was not adopted:

- It erases a whole record, and a key shares its record with the manifest, which must never be absent. So each key needs a record of its own, with a migration, and every reader of a snapshot a second read that can race with the erasure.
- A key that is erased by mistake, as by a saver that was paused, loses the partition's only snapshot. Today one write replaces the snapshot and its key together.

The stay has no bound in time. The registry's files are blocks of 4 MiB, and NATS never compacts the newest. We replaced a value on a cluster of one worker, once for each case:

| what followed in the registry | the old value in its files |
|---|---|
| an idle cluster's own writes, 11 kB a minute | on all three nodes after 240 s, when the run ended. At that rate a block fills in about six hours |
| one key, overwritten until the block was full | gone at once |
| values that stay, as a model's parts do, until the block was full | on all three nodes after 300 s |

Raft's log dropped it within 120 s each time. So filling the block after each snapshot would usually shorten the stay to minutes.
That was not adopted either: it writes up to 4 MiB through the registry for each key, and does not help where most of the block is still in use.

To end it, keys must never enter Raft's log. That takes a second replicated store, which catches up after a lost disk as the log does.
Even that would only bound the stay. A current key must survive a loss of power, so it is on disks, and a node that is down when the key is replaced keeps it until it returns.

The set that a reboot of all log nodes leaves in the bucket [cannot be deleted safely](../snapshots-left-in-s3.md).
