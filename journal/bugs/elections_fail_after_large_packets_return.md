# Writes once stopped for 22 s after a log node's network had recovered

**How it showed.** In `gray-relays`, on five cores that were 86% busy, the order stream's leader, log-1, lost its packets of over 1,500 bytes for 15 s. The others took over in about 1 s.
Then the fault ended, and one write waited 22.4 s, where P55 allows 4. Nothing was lost, no row was wrong, and old rows were marked. Three more such faults did not repeat it.

| seconds after the fault | what the nodes logged |
|---|---|
| 0 | log-1 returns with later terms, and deposes the leaders of three streams |
| 6 | one route to each of its peers goes stale, and is made again 1 s later |
| 8 | the order stream and a shard have lost their leaders too |
| 8 to 24 | log-0 calls elections in the order stream, for terms 5, 6, 7, 9, 11 and 13, from 1.2 to 6.1 s apart |
| 16, 20, 28 | the shard, the checkpoints and the order stream have leaders: 1.8, 1.8 and 3.7 s after their last calls |
| 28 to 33 | log-1 is still catching up |

**Found by.** The check of the promises.

**Cause.** That run alone does not prove one. The logs hold no votes, and none of the Raft groups' states. A call is for the term after the latest that the caller has seen, so it saw nobody stand after the first two.
After each of the next three, somebody stood and did not lead. It was not log-1 alone, with a short log: by NATS's source, the others would have refused it and stood in a further term.

Ruled out:

- A restart, a pause or a refill. None was logged.
- A broken link between the two sound nodes. None of their routes closed.
- A stall of the caller, or of the whole machine. The calls came within 0.1 s of their times, and the check's own timer was never late.
- A disk that hung for all. The check's own slowest sync took 0.23 s. We do not know how many were that slow.

Two explanations fit, and neither is proven:

- **The calls cut slow elections short.** A server syncs twice whenever it stores a term or a vote, and an election stores several, one after another. The next call ends an election that is not over by then.
  That would explain the first calls, but hardly one that had 6 s.
- **The two sound nodes tied, again and again.** Slow syncs make a tie likely, and log-1 may have been too busy to break it. [The remedy for ties](failed_election_on_starved_cores.md) applied only while the third node was absent.

**What we tried.** We cut the order stream's leader off for 13 s. For 28 s from its return, `strace` delayed every `fsync` of all three log nodes. These are the longest gaps between one client's writes, one for each fault:

| delay | one cluster on eight cores | up to three clusters on them |
|---|---|---|
| none | 0.8 s | 3.0 s |
| 0.1 s | 1.3 s | 11.5 s |
| 0.2 s | 3.3 s | 7.9 and 19.1 s |
| 0.4 s | not run | 8.2 s, and all 28 s |

So slow syncs at every node, on shared cores, can stop writes for as long. But the two such faults whose logs we read looked different: two nodes called elections in turn, and deposed working leaders,
as if each took the other for gone. In the first case one node called, at the planned times. And `strace` slows a server by more than its delay.

The same pattern came again in a test, on a machine whose disk was overloaded. A node returned with later terms, and was too busy to answer. One caller then called at its planned times, for terms 1001, 1003, 1005, 1007 and 1009.

**Fix.** Both explanations are [mended](known_k24_slow_disks_stop_elections.md). A called election cannot be tied, whether the third node is absent, present or busy, and a slow one is given its time.
A server that is wholly cut off also gains no terms, and so deposes nobody when it returns.

**Test.** `test_two_elect_a_leader_beside_a_third_that_has_returned_and_is_too_busy_to_vote`, in `tests/log/nats/test_slow_elections.py`. Its voters are a model. We still cannot repeat the first run.
