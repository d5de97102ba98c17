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

**Afterwards.** Seven runs of the script's faults never called a lone copy healthy, and six healed. In the other, on overloaded cores, both short copies were found,
but the first restarted its server for over two minutes without discarding its copy.

## A short copy must not lead at all

**What was left.** All of the above finds a loss after the election. Registry copies that all lacked a key were verified, and one of them vouched for the other's keys.
A short leader could also take a Raft snapshot before it knew of its loss, which made an absent copy delete the records.

**Fix.** A node proves its streams whole from its own files, before its server starts (`inventory.py`). A stream's Raft snapshot lists the records that it held, and the Raft log has each change since.
A listed record that is in no sound block, and that no change removed, is lost. That needs no peer and no leader.

- A short copy's requests for votes are not carried. It still votes and confirms, which is safe, since its Raft log is sound.
- It tells the other nodes' gates that it has no entries in that group, so that nobody waits for it to lead.
- The finding is marked on the disk, since the server's next snapshot hides it. So are losses that a comparison finds later. A refill ends the mark, as does a trim past the loss.
- If two bad disks leave no whole copy that can win, and all three nodes are heard, a short one stands. The recorded trims still show its loss. Nothing would for the registry, which waits for `trust-this-disk`.
- A registry record that is gone has no name, so the lost are told from the replaced by counting. To make the count exact, `put` first tries its key as a new one, and the keys under a prefix are announced before it is deleted.

A suspect's turn now also ends when its copy could not be replaced. Before, it kept its turn, and so starved a second suspect that it may have been waiting for.
That fits the run that never healed, but its logs were not kept, so it is not proven to be the cause.

| other way | why not |
|---|---|
| checksums alone | They miss a block that is gone, or is cut between two records. |
| a list of keys in the registry | It can be lost with them, and is read only after an election. |
| a list that the node keeps beside the server | It lags, so a crash just after a deletion looks like a loss on all three. |
| a short copy's server does not start | A whole copy may need its vote. |

**Tests.** `test_a_short_copy_is_not_elected_though_its_logs_are_the_longest` and `test_copies_that_all_lack_a_key_of_the_registry_are_not_verified` in `test_copied_losses.py`; `test_inventory.py`;
and `test_a_suspect_that_could_not_be_replaced_lets_another_go_next` in `test_inspection.py`.

**Measured.** On three real log nodes with writes, trims and changing keys, 36 kills without damage found no copy short.
Then, seven times, one node was down for 5 s, all were killed, and one disk had the first block of each stream flipped or deleted. Only that node was ever suspected. Writes resumed in 4.9 to 8.0 s, and all were verified within 15.1 s.

**Cost.** Each start reads and hashes the log once more, at about 570 MB/s in large records. A `put` of an existing key takes one more request, and the deletion of a prefix up to four.
While a node is away, a short copy that is ahead of the whole one stops that stream. If a second disk is an old copy, entries that only the short one holds can now be lost, as with a damaged Raft log.
Three more of NATS's formats are relied on.

**Not proven from the files.** These are left to the comparison with peers, as before:

- A loss that the server's snapshot already lacks: from an earlier release, or dropped by a running server just before a crash.
- Keys of the registry, while its Raft log has changes of an earlier release, or a deletion whose announcement fell before the snapshot. The next snapshot ends that, within 3 minutes.

A stream that only ends early is left to the server, which fetches the rest before it stands. With the registry cut so on all three, it had no leader for the 100 s that we watched, and `status` said so.
