# A damaged leader passed its loss on, and the cluster was called healthy

**How it showed.** One log node was down for minutes. The others lost power, and one of them got a bad bit in each shard's first block.
It was elected, and the returning node copied its loss. `status` was healthy with one copy of 25 to 50 acknowledged batches, which one lost disk then took.

**Found by.** The tester of the clients' record, on 0.6.0.

**Cause.** A lost beginning looks like a trim. A copy was verified if one peer lacked as much, and suspected only if both held more.
In nats-server 2.15.1, a leader sends what it lacks as deletions (`runCatchup`). A follower that is behind the leader's Raft snapshot even deletes
records that it has, if the snapshot lacks them (`processSnapshotDeletes`). Such a snapshot is taken every 2 minutes, or after 8 MB.

**Fix.**

- Every trim is in the registry before it is made: the log's start now has the shards' offsets too. A copy is verified only if these records explain all that is gone from it.
  For a start that an earlier release wrote, the offsets are looked up in its cut.
- A copy is short if a linearizable read, begun after the copy was looked at, does not explain it. So a trim under way raises no alarm. This is checked for as long as the server runs.
- A short copy is refilled once a peer is whole. If none is, nothing is discarded, and the cluster is not healthy until a trim passes the loss.
- A damaged leader hands its streams to a whole peer, also while it cannot step out.
- If only an absent node may hold the records, a short server stops within about a second, so that the absent copy falls behind no snapshot.
  It starts again when that node's server is heard, or on `trust-this-disk`.

| other way | why not |
|---|---|
| one fuller peer proves a loss | That peer may have missed a trim, and three equal losses would pass. |
| always look the offsets up in the cuts | The search can be misled by a copy that lags, and the leader's may be the damaged one. |
| no votes before a copy is verified | The recorded trims can be read only with a leader. |

**Test.** `tests/log/nats/test_copied_losses.py` gives two real servers the same loss, so it does not matter who is elected. The rules are in `test_inspection.py`.

**Cost.** Each log node reads one key for each stream that was trimmed. The log's start and the nodes' heartbeats have one more field.
Two copies that lack needed records no longer serve without the third.

**Still open.** Nothing records which keys the registry should have, so its copies are compared only with each other. One fuller peer shows a loss, but copies that all lack a key are verified.
`test_copies_that_all_lack_a_key_of_the_registry_are_not_verified` is expected to fail.
By the server's source, a short leader may also take a snapshot in the seconds before it knows of its loss. An absent copy then loses the records on its return, and the cluster is not called healthy.

**Afterwards.** Seven runs of the script's faults never called a lone copy healthy, and six healed. In the other, on overloaded cores, both short copies were found,
but the first restarted its server for over two minutes without discarding its copy. The cause is not known. Two other runs in which the loss was copied healed in about 10 s.
