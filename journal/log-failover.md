# Writing again within 2 s of losing any log node

We had to resume within 2 s of losing the sequencer or a shard's leader, and within 10 s for the
order stream's leader. JetStream waits 4 to 9 s before an election, and that is a constant in its
source. On three nodes the roles share machines, so the slow case is the usual one.

| way | verdict |
|---|---|
| keep the order stream's leader apart from the sequencer and the shards' leaders | Not built. It meets the letter, but one node in three still costs 4 to 9 s, and so does the registry's. |
| several order streams, moving to another when one stalls | Not built. Sealing the stalled one without its leader is consensus of our own. |
| **call the election early** | Chosen. |

A Raft member that is asked for its vote by a candidate with a newer term and a worse log refuses,
and NATS then has it stand itself within 0.1 to 0.8 s. So when two log nodes agree that the third has
been silent for 0.4 s, one of them sends such a request in each group that the third led. It is a
message that any stale member may send, so it cannot affect safety. It is 32 bytes of NATS's
internal format, in `log/nats/raft.py`, and the server's version is pinned. With it we never needed to
place leaders.

Clients must be as quick. Each holds a connection to all three servers, gives a request 0.3 s, and
then moves to whichever other server answers a ping first. A standby sequencer takes over after
about 0.6 s without a cut.

## Figures

`python -m benchmarks.log_alone --kilobytes 10 --fault kill --faults 21`: eight writers at 50 batches a
second each, and each node down for 5 s in turn. The figure is the slowest write of each fault, from
when it was due. The machine was heavily loaded by other work.

| the node led | killed | paused |
|---|---|---|
| only shards | 0.23 to 0.50 s (3 faults) | 0.78 to 1.61 s (4) |
| the sequencer too | 0.84 to 0.93 s (4) | 1.06 to 1.45 s (4) |
| the order stream too | 0.66 to 1.71 s (14) | 1.12 to 1.89 s (13) |

Cuts are measured by `graphtide-lab chaos`.

## What we had not foreseen

**A paused server still gets a third of all reads,** until its peers drop it. Writes were back in
1.3 s, but reached the feeds only after 1.4 to 2.7 s. Shorter read timeouts alone did not help: that
range is with them. Pinging peers every 0.5 s and not every second brought it to 1.2 to 1.7 s in 14
faults of 15. The other took 2.9 s, around the moment of the node's return, which led to this:

**The return cost more than the loss.** A paused node wakes, stands for election at once, and its
newer term deposes healthy leaders. Its own request for votes is lost, as its connections were
dropped, so nobody else stands. We waited 1.2 s in case an election was under way. But a leader that
has moved to a later term than its followers has certainly stepped down, so now we call at once.

| 54 pauses of 5 to 9 s, one writer | slowest write at the loss | returns that cost over 1.5 s | the worst |
|---|---|---|---|
| waiting 1.2 s | 1.43 s | 18 | 2.57 s |
| **calling at once** | 1.44 s | 2 | 2.08 s |

**A slow log must not be taken for a dead one.** With fixed timeouts, a saturated log has every upload
repeated, and an answer that takes two slow fsyncs never arrives in time. Timeouts now follow the
latency of recent answers.

`log_alone`, which made figures in this entry, [has been removed](one-lab.md#what-was-removed).
