# A log node that is slow, but answers

With 300 ms of delay on what the order stream's leader sent, writes stopped for as long as it lasted. That node kept
its streams and took the sequencer. `status` never named it, and a spare once replaced a healthy worker as "starved of CPU".
A dead node cost about a second, so a node that was nearly well was far worse than one that was gone.

## Why writes stopped, and were not just slow

`chaos` already had a delay line, for workers. Given a direction and pointed at a log node, it stopped writes for 12 s of 12.
The debug output showed four things:

- **Answers were thrown away.** A cut's append was given 0.2 s and took 0.6. Each answer came to a request that had been given up
  on. The standbys tried the same cut for ever, and only the sequencer on the slow node got through, about twice a second. Probes, at 0.6 s, were never answered.
  Writers' timeouts did grow, but that was no help without a sequencer that could answer.
- **Each timeout moved the connection** to another server, and a subscription misses messages until the other servers hear of the move.
  The slow server answers pings, so it was moved to as often as any.
- **Nothing measured the network.** Heartbeats that are all 300 ms late still come every 100 ms.
- **A third of all reads go to the slow copy,** whoever leads, since the server picks one at random.

Our first guess was that unanswered probes closed admission. It goes by positions, and had nothing to do with it.

## The options

| | verdict |
|---|---|
| Only let timeouts adapt | Built, and measured with the rest switched off: 9 to 12 writes a second of 90, gaps of 2.5 to 6 s, and most reads marked. With delay both ways, no write made its 3 s. Kept for when there is no better node. |
| Stop the slow server until its network is well | Not built. The log would have two copies for as long, and a false alarm would cost one. |
| Let each client choose by its own pings | Not built. It cannot see a bad link between log nodes, and a loss of 20% hides in single pings. |
| **The log nodes find the fault, move the leaders, and advise everyone** | Chosen. It extends what slow disks and cut links had. |

**Finding it.** With each heartbeat a node sends each peer six datagrams, which are echoed. Only a burst that comes back in part counts as loss,
so a paused process does not look lossy. The node to blame is what all bad links have in common. It takes 0.8 s for a delay of 300 ms.

**One message moves everything else.** A fit node publishes the names of the fit servers. A connection moves to one of them, and stays while the
advice keeps coming through it. The sequencer leaves by the same advice. That replaced two mechanisms: a message that drew only admins to the hub of a
cut link, and the sequencer's reading of health reports. Advice is also given while a node is down or deaf.

**Late answers stretch timeouts,** by subject, in the one place through which all requests go. A dead server sends no late answer, so leaving one is as quick as before.

## From the first version to the last

The first version stopped writes for 1.5 to 2.8 s on one machine when the order stream's leader was delayed, and marked reads each time. Each step came from reading one fault's log.

| what we saw | change |
|---|---|
| The new leader was there, and the sequencer still waited out a timeout that the slow one had stretched. | New advice resets the timeouts. |
| Probes that were sent during a takeover reached nobody, and waited 0.6 s. | A sequencer listens from before its first cut. |
| The old sequencer's last cut was committed by the new leader, so standbys waited for silence all over again. | After a cut from an unfit node they take over at once. |
| Handovers failed, and an election followed. We had asked JetStream's own group to move in the same breath, and while that has no leader a stream's leader refuses to step down. | Streams first. |
| Three reads in a row went to the slow copy, at 0.2 s each. In each delay, 8 to 13 reads of a client's own write timed out. | While there is advice, reads are hedged four times. Then 0 or 1 did. |
| **Pausing the slow server,** which cures a slow disk, cost 2.7 s *eight seconds later*. The servers had dropped their connections, and behind the delay kept closing each other's new ones as duplicates. The node then stood for election, and deposed the healthy leaders. | A slow network is only asked to hand over. A lossy one is still paused, since its handover may not arrive. |
| At 600 ms, the node's old heartbeats said that it led, which put off a second election. | That claim is ignored once both others are in a later term. |

## Figures

The longest time without an acknowledged write, in seconds, and the reads that were marked. Each figure is one fault.

**On seven virtual machines,** at about 100,000 updates a second, for 9 s each, of 2,500 reads:

| fault, on what the node sends | it led | before | after |
|---|---|---|---|
| 300 ms | everything | 9.4, and 1,268 | 1.2, and 0 |
| 300 ms | the order stream | 9.4, and 1,344 | 1.2, and 0 |
| 300 ms | the sequencer | 1.4, and 0 | 1.1, and 0 |
| 300 ms | a shard | 0.2, and 48 | 0.1, and 0 |
| 20% lost | everything | 1.2, and 0, at 47 writes a second | 0.2, and 0, at 79 |

[Guarantees](../docs/guarantees.md) has all 24 faults of that run, in which every promise was kept and no worker was replaced.
It lacked only the last change in the table above. A run before the last two changes also had losses of 4% (0.3 s) and 50% (2.7 s, with marks),
20% for 70 s (0.2 s), a delay of 1 s (1.1 s, with marks), and one of 130 ms. That is under the threshold, so it halved the writes, and marked nothing.

**On one machine,** with namespaces, on the order stream's leader, for 12 s before and 8 s after:

| fault | before | after |
|---|---|---|
| 300 ms on what it sends | 12.0, and 599 | 1.2, and 0 |
| 300 ms on what it receives | 9.2, and 610 | 1.3, and 3; 1.0, and 0 |
| 300 ms each way | 12.1, and 637 | 1.5, and 6; 1.6, and 13 |
| 600 ms on what it sends | not run | 0.7, and 0; 2.5, and 60; 2.6, and 39 |
| 20% of what it sends is lost | 2.8, and 48 | 2.2, and 21 |
| 20% of what it receives | 1.2, and 0 | 0.7, and 0 |
| 20% each way | 2.6, and 21 | 1.1, and 0; 0.6, and 0 |

**With all three log nodes delayed** there is nowhere to go. A client wrote one batch after another for 30 s, allowing each 15 s. At 150 ms,
both writes failed before. Now all 11 were saved, in 1.2 to 8.4 s. At 300 ms, 3 of 5 were saved before, and now all 9, in up to 8.8 s.
We also tried making standbys more patient in a slow log, and never moving while answers come. It was no better, since the sequencer that
is nearest the leader then no longer takes over, and we dropped it uncommitted.

## Three waits in one election

The independent check once saw 20% of loss, both ways, stop writes for 4.3 s on a crowded machine. We repeated that fault on the order stream's leader, with
only the log and four writers running: three such logs and twelve busy loops on four cores. Four faults of 36 took 2.9 to 4.2 s. We had each node print its
Raft groups ten times a second, and the same waits came up each time.

| wait | change |
|---|---|
| **1.2 s for a handover that could no longer happen.** The lossy leader had stepped down, so an election seemed to be under way. It was paused a moment later, but the timer ran on. | When a node drops out, the timers are dropped, and a group that follows nobody who is left is called at once. |
| **Up to 0.8 s for a follower that could not win.** Loss leaves the two with different logs. The shorter stood first, was refused, and the other drew a new timer. | The call for an election now claims the shorter log. That follower gives its vote to nobody, and waits. The other refuses, and stands. A vote for a candidate that does not exist can only be wasted. |
| **Up to 1 s after the election.** The other follower catches up at once, but the new leader's first entry is committed only at what looks like its next heartbeat, or when the old leader resumes. | None: to hurry it we would have to forge entries or their confirmations. But nodes now look at their groups every 0.1 s during a fault, not 0.3, so the old leader resumes sooner. |

| longest time without a write, s | faults | median | over 2 s | worst |
|---|---|---|---|---|
| before, beside other work | 32 | 0.5 | 0 | 1.7 |
| before, with the busy loops | 120 | 0.7 | 11 | 4.2 |
| after, with the busy loops | 126 | 0.6 | 6 | 2.7 |

If writes stop at once, the waits that remain add up to about 3 s: 1.2 to find the fault, pause and call, 0.8 for the timer, and 1 for the heartbeat.

## When a handover is too slow

On the same crowded cores, 300 ms of delay **each way** stopped writes for up to 5.4 s. Behind that delay the leader's entries reach one follower well before the other.
So the handover often failed, an election was called 1.2 s later, and the slow node, whose log is the longest, sometimes won it.

| way, at 300 ms each way | faults | median, s | over 4 s | worst |
|---|---|---|---|---|
| hand over, before and after the changes above | 36 | 2.2 | 4 | 5.4 |
| and call an election 0.4 s later | 21 | 2.6 | 2 | 7.1 |
| and call it when the slow node says that it has stepped down | 24 | 2.3 | 1 | 7.0 |
| no handover: the others call an election at once | 24 | 2.9 | 6 | 5.9 |
| **the slow node steps down without an heir, and then they call** | 72 | 2.3 | 0 | 3.9 |
| and they first wait for both to have heard of that | 24 | 2.4 | 2 | 4.5 |

We had expected the fourth to be best. But any entry from the old leader puts a follower's vote off, even one that it refuses, and those keep arriving for a round trip.
So the slow node ends its own term, by asking everyone to vote for a candidate that does not exist. Its heartbeat says so a moment later, and the others then call an election.

With delay in one direction only, that was worse than a handover: medians of 1.9 and 1.5 s against 1.4 and 1.1, and once 4.9 s against 2.2. So it is used only for round trips of over 0.45 s.

Writers sometimes resumed 1.5 s after the log did. We put that down to their one enquiry, for which all writes wait: a slow answer had tripled its timeout. It no longer does. The last four rows have that change.

## Never blaming a worker

A worker looked for a cause on its own machine whenever it lagged, and on a busy host some worker is always short of CPU. Each now also reports how
old its last read index is, and how far it lags while it has nothing to apply. If that is over 1 s for its witnesses, the log is the cause.
Witnesses judge, because a starved worker is itself slow to fetch and to probe. We could not make the eviction happen again, so its test is of the diagnosis alone.

Spares had the same flaw in another form. An answer that took the log over 0.5 s was lost, so eight slow polls looked like a dead worker.
A late answer now counts for the next poll.

## What is left

- With 300 ms each way, writes stop for 2 to 3 s, which marks reads. On crowded cores that has come within 0.1 s of the limit of 4 s.
- An election takes 0.1 to 0.8 s, and a second more if the other follower must catch up. That is what passes 2 s.
- JetStream has no pre-vote. A node that has been cut off for over 4 s deposes the leaders on its return, which cost up to 1.2 s.
- A leader whose own traffic fills its link until it queues for 150 ms, or drops 4%, would be called unfit, and so would its heir. We have not tried that.
- A client that alone has a lossy path to its server gets no advice, and moves only when a request times out.
