# A gate for votes, and not for starts

[The first gate](old-and-damaged-disks.md) kept a server stopped until its vote could not matter. After a
full stop someone had to go first, and for that it guessed: by a note of progress, by when a datagram
had arrived, and in the end by a timer. Each guess lost acknowledged writes.

Better guesses would not have done. After a power loss under load, each node can have the longest log
of some stream. Whichever two start first may then overwrite what only the third still holds. So the
decision has to be made for each Raft group, with all three servers running.

## The rule

Whatever a node confirmed or voted for, another node was party to. So before each start it asks both
others for the term and the last entry of each group. They read those from their files, so a server
that is stopped or hung is no obstacle.

| it takes | and so |
|---|---|
| the latest term, with its vote spent | it follows no deposed leader, and never votes twice in a term |
| the latest entry, as its *floor* | its vote counts only for a log that reaches the floor, its own included |

If one disk is wrong, a log that reaches the floor holds all that was ever acknowledged. And the longest
log always reaches it, so three running servers always elect someone. Files can show an entry that the server
drops for its checksum, so a floor falls to what a peer's server reports later.

NATS has no hook for this, but its routes can be told not to carry a subject. They carry no requests for votes.
The servers' parents do, and take the reply subject off any whose log is too short. It still arrives, so a
server with a longer log stands at once.

An answer counts only if the peer had heard one of our heartbeats, sent after the question, before it looked.

## What was tried

`tests/log/nats/raft_model.py` is a small Raft around the real gate. Messages and presences are lost, late and
repeated; nodes crash; and one disk at a time is put back, emptied, cut short, or forgets its term. The suite runs 1,000 seeds
of 1,500 steps. None loses an entry, and each takes a write again once the network is healed. The same seeds find out a gate
that lacks the terms, the floors, the second answer or the proof that an answer is new. 60,000 seeds were run once.

One of them failed at first: an emptied server stood again in the same term, and took a vote that was meant for its earlier, longer log.
A real server draws a new reply subject for each run, so that cannot happen, and the model now does the same.

On real servers, all three were killed under load 87 times, and one kind of file on one node was mostly deleted, cut, or overwritten.
Writes resumed 3.4 to 6.9 s after the start, on a crowded machine, and all copies were whole within 12 s.

## What is left

- A node whose process has restarted waits for both others, as before: it cannot know that its disk is not an old copy.
- A server that is restarted by its own parent asks nobody. If its Raft log loses just the entries of its last 0.3 s in the
  instant of its death, that is not noticed.
- Two disks that are wrong at once can still lose writes. [A second line of defence](bugs/log_is_rolled_back_unnoticed.md) then stops the log.
- The layouts of a few of JetStream's files are now relied on. The release is pinned, and a test compares them with a real server.
