# When the log's disks fill

A log server never came back from a disk that stayed full for over 20 s. With all three on one disk,
writes were reported to stay down in three runs of four, and `up` to fail afterwards. We saw the
first in 1 run of 15, and never the second.

## The cause that we were looking for

JetStream switches itself off at its first failed write, so its node restarted it. The node waited
for room, but only for 20 s, in case the log itself had filled the disk and needed to run in order to
be trimmed. A server that started without room switched off before the node first counted its Raft
groups. The node only watched for that count to fall, so it took none for normal, for ever.

Now a server is never started without room, however long that takes. A server with no groups counts
as failed, and so does one that prints `no space left on device`.

## The cause that we were not looking for

We then filled and freed one disk under all three servers at random, for 0.05 to 3 s at a time, under
writes. Often the disk filled again while a server was starting.

After a crash, JetStream cuts each stream back to its last Raft snapshot, and applies the Raft log
again. If one of those writes fails for lack of room, it goes on to the next entry, finds that out of
order, and **deletes the Raft log**. That much is from its source. What we saw was a Raft log with
no entries beside a stream of 14 records, where the other running node had 117.

Our quick kill made it worse. In one run two nodes were left with a Raft snapshot and no entries,
which we put down to a kill during the deletion. Such a node does not look empty, so it votes. Those
two elected a leader that had 254 of a shard's 268 records. That run never healed.

| way | verdict |
|---|---|
| kill the server when little room is left | Not built. Another program can take all of it between two looks. |
| hard links to the Raft logs, to undo a deletion | Not built. They would miss the newest file, and a Raft log that is slightly old is worse than none. |
| kill the server when it prints the error | Too late with an ordinary pipe: see below. |
| **the same, through a pipe that holds one line** | Chosen. |

JetStream prints several lines between the failed write and the deletion, and waits for each to be
written. A pipe in packet mode with one page holds one line. So the server cannot get more than one
line past the last that its node has read, and the node kills it instead of reading on.

| the same random filling | rounds | not whole after 30 s | of those, with no writes | never whole |
|---|---|---|---|---|
| an ordinary pipe | 86 | 13 | 2 | 1 |
| **one line** | 96 | 0 | 0 | 0 |

Writes then resumed at most 5.6 s after there was room, and every acknowledged batch was read back. Two
more rounds with the ordinary pipe are left out, since our own writes had filled the disk. One more with
the new pipe found a race of ours between taking and releasing the reserve, which is fixed.

The 30 s were the wait before a third server joins two that cannot elect a leader. The price is that
a server whose parent process is paused stops at its second line of output. It also depends on what
JetStream prints, so its version stays pinned.

## Not getting there

| way | verdict |
|---|---|
| JetStream's own quota | Not built. It counts only its own files, and a stream at its quota would refuse cuts, which reads need to prove that they are fresh. |
| refuse writes below a percentage of the disk | Not built. 5% of a large disk is more than a whole log may take. |
| **refuse them while the next snapshot still fits** | Chosen. |

Only snapshots let the log be trimmed, and a store refuses one that would leave less than 64 MiB. Had
writes stopped below that, a log that filled its own disk would have stayed full for good. So a node
needs those 64 MiB, 32 more for writes that are under way, and twice its largest snapshot.

One low disk refuses nothing, since two copies make a quorum. That node runs until it is full. It
could then be left with a disk full of records that the others have since trimmed, so it may empty its
copy, under the same conditions as a damaged one, if a new copy would fit.

Another program can take everything at once. For that each node keeps a file of 16 MiB, and deletes
it only after its server has failed. Had it done so beforehand, the same program would have taken that
too. On the reserve, reads stay fresh and writers are told why they are refused.

## Silence is not room

The test that restarts all three nodes on a full disk once saw a write accepted. The sequencer refused
writes only while it had a report, under 2 s old, of a low disk. With no report it took them. A new
sequencer usually stands by for half a second, in which it hears several. But if the last leader's
node is not yet up it takes over at once, and reports also stop while the servers restart. We do not
know which of the two that run met. A test that holds the reports back shows the gap every time.

| way | verdict |
|---|---|
| refuse writes whenever no report is recent | Not built. A healthy cluster would answer `Overloaded` after a pause of its sequencer. |
| carry the verdict in each cut | Not built. It changes a format, and misses a disk that filled while all were down. |
| **a sequencer waits for reports on two disks before it may lead, and only such reports change its verdict** | Chosen. It waits once, as it starts. Reports come every 0.1 s. |

**Not covered:** a writer who ignores the refusal could fill the disks, [until the proxies](bugs/writer_that_ignores_refusals_fills_the_disks.md).
If two nodes have room and the third has none, and all are stopped, the one that is
furthest behind waits for the full one, as it would for any [absent node](old-and-damaged-disks.md).
The 32 MiB are a guess: we have not measured how far a large cluster overshoots.
