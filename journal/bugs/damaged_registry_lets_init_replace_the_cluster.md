# One flipped bit, a loss of power and a repeated `init` lost the whole graph

**How it showed.** A fleet lost power, and the registry's last leader had one bad bit in an older block. All nodes were started again, with the same `init` as at first.
`init` was told that there was no topology and no description, and wrote new ones, with a new partitioning key. The worker then refused its snapshot at every start, though two disks had been sound.

**Found by.** The tester of the clients' record, on 0.6.0.

**Cause.** A server drops the rest of a damaged block without a word. It may answer reads and lead before its node has compared it with the others.
We took twelve reads that missed a key for proof that it was never set, since each goes to a random copy. But for about 2 s after a start, only the leader answers.
It also judges "set this key if it was never set" by its own copy, and the sound followers then overwrite their values.
So any record could begin again from nothing: a manifest, the split list, the log's start. A list of entries could lack some, too.

**Fix.** A copy's silence proves nothing. A key is absent only if the leader does not list it, and the leader's node says that its copy has all keys.
The node says so once it has seen a peer that had got at least as far, and had no more keys. With one bad disk, that peer or this copy is sound.

- `get` reads until it finds the key, or such a leader denies it.
- `compare_and_set` of a new key first waits for such a leader.
- `entries` fetches whatever that leader lists and the scan missed. `keys` is that list.

The damaged node finds its loss as before, and steps out. A sound one then leads.

| other way | why not |
|---|---|
| more reads | No number is proof while one copy gives all answers. |
| check the blocks' checksums before the start | It misses a block that is gone, or ends early. |
| wait until the leader's whole copy is verified | A hole in a shard would stop the registry while another node is away. |
| no votes before the copy is verified | Copies can be compared only once a leader has brought them level. |

**Test.** `test_a_leader_that_has_lost_keys_is_not_believed_that_they_were_never_set` in `tests/log/nats/test_holes.py` uses real servers. Without the fix it overwrote the key.
`test_a_copy_has_all_keys_only_by_a_peer_that_is_as_far_whatever_else_it_lacks` is in `test_inspection.py`.

**Cost.** An absent key takes three requests in place of twelve. A new key and a list of entries take two more.
All of these wait until a leader that has just started is verified. If it has lost keys while another node is away, they wait for that node.

**Not covered.** Copies are still compared by counts. `peek` and `watch` may miss a key for a moment, as they may at a copy that lags.
