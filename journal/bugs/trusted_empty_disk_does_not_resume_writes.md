# Trusting an empty disk does not resume writes (open)

**Found by.** The tester of the operator's tools.

**How it showed.** One log node was gone for good, and a second came back with an empty disk. The operator created `trust-this-disk` there, as the node's message said, and waited 315 s.
The server started, but no stream got a leader. `status` waited for `a leader of the stream shard0`, and named no remedy.

**Cause.** In nats-server 2.15.1 (`runAsCandidate` in `server/raft.go`), a vote from a server whose log has no entries counts only if all servers vote for the candidate.
A new group is exempt, but the metadata group is always opened as recovering. So the one node that has the log cannot win with the empty one's vote.

**Fix.** None for the outage. The waiting node now offers the file only for a disk that is not empty. If an empty server runs all the same, it and `status` wait for `all three log servers`, and name the remedy:
start a node in place of the lost one, also with an empty disk. Both are then filled from the third. What that one lacks is lost.

**Test.** In `tests/log/nats/test_shutdown.py`, `test_writes_resume_once_an_empty_disk_is_trusted` is expected to fail.
`test_status_names_the_way_out_for_an_empty_disk_that_was_trusted` follows the remedy, and checks every acknowledged write.

**Options.** Each weakens the rule that keeps an emptied disk from electing a leader, and the remedy needs none of them. Neither was built.

| option | |
|---|---|
| Clear the flag that marks a vote as empty | Answers to requests for votes would have to pass through our relay, and be forged there. |
| NATS's "unsafe quorum rescue" | It lowers the quorum for a time. |
