# One log disk from before any `init` deleted a cluster's log

**How it showed.** Three log nodes were started eleven times without an `init`, and one's folder was copied. They were emptied, and a cluster was made
on them. When that folder was put back, all three deleted every stream, whether or not the other two were restarted.
After only two or five such starts, the node was refilled instead.

**Found by.** A tester of [the fix for disks from before a restore](disk_of_an_earlier_cluster_takes_over.md).

**Cause.** That fix tells logs apart by their streams, and this disk had none. But its Raft group `_meta_` had a later term and more entries
than the cluster's. So it was elected, and its list of streams, which was empty, became everyone's.

**Fix.** If both peers hold streams of one log, and a node holds no entry of any stream, it deletes that group before it starts. Should
the disk be the cluster's own, nothing is lost: every confirmed entry of a stream is then on both peers, and so is that stream's place in the list.

**Test.** `test_one_without_streams_does_not_have_the_others_delete_theirs` in `tests/log/nats/test_other_logs.py`.

**Cost.** A node that crashes just as its refill begins fetches a few entries again.
