# Half of the replicas go first with a giant

**The problem.** New features for a vertex with 25M followers are seconds of a whole machine, and put every read 4 to 7 s behind. [Taking turns](pacing-giants.md) kept five of them from adding up, but could not hide one.
Freshness counts from the acknowledgement, and ops 2 and 3 overwrite. So half of the replicas can do the work before the batch has a position, while the others serve.

## Why applying rows twice is safe

Take any of a batch's rows of op 2 or 3, and apply them early, in their order. Whatever comes in between, the batch itself then writes every column and removes every edge that they did.
No other update reads features, and an update of an edge reads only that edge's copies. So from the batch's position on, the graph is the one that it would have been. What counts under `latest` follows from the graph, and expiry from the clock.
Op 4 overwrites too, but it is never the dear part.

Only counts differ. A removal in between, of an edge that the early op 3 has taken, finds nothing and is counted. We left that, since those counts already depend on how updates fall into windows.

## How the rows reach the workers

| option | |
|---|---|
| a message to the workers, outside the log | not built: a sharded replica would need a new agreement, a new way to route, and rules for a worker that restarts |
| a shadow version of the followers' rows in one worker | not built: it would serve a lone replica too, but is far more code and memory |
| **a position of their own, at which only the first replicas' feeds have a batch** | for each replica the log is still one fixed sequence. Routing, checksums, text ids, memory limits and replays did not change |

Every cut repeats the announced batches and the round, so a successor, or a feed that starts anywhere, knows them. The rows are named by a bit each, and not by ids: that is at most 55 KB for a batch, and needs no knowledge of text ids.
Only the rows of the listed large vertices go early. The rest of a mixed batch is cheap, and would only add to the removals that miss.

## The gate

A graph with early rows is the graph of no position. Reads, questions, snapshots, dumps and audits are each labelled with a position, and all take it from `Worker.exact_position`, which is then `None`.
A snapshot that is under way records the early rows like any change, and cannot end until they have been overwritten. A dump that is under way keeps its old rows.

A sharded replica can lose a worker inside a round, whose replacement starts from the other half's snapshot and so lacks the early rows. Its peers then disagree with it about some edges.
Such a replica runs no layer until the round is over, and stops reporting, so that the round ends. **We could not show that this rule is needed:** with it taken out, 40 seeds of the simulator found nothing wrong. It stays, since mirrors assume that peers agree.

## The sequencer's choices

- A round waits 0.2 s, so that giants sent together share one dense window.
- The replicas that are furthest serve. After a round those are its first, so the next round can start at once, and the others do both rounds' work in one absence.
- With an odd number, the larger half goes first. The half that serves is the one whose rows go stale afterwards.
- The first are level when they have reached a serving replica's position, or lag by under 0.5 s. A fixed lag alone would never be met by a model whose windows are long.
- Silence counts only while cuts are being made, so a stall of the log ends no round.
- A writer whose batch is announced asks for its position by trying to withdraw it. That request already tells an applied write from any other, so every path that gives up waits in the one place.
- A bookmark's move, forgetting the writer, a fence for tables and an audit's mark get no answer until the batch has its position. Their senders repeat them anyway.
- With one replica, or one left, batches take turns as before.

Not built: keeping each slice warm on the other half. The half that takes over folds the other slice until its cache has learned it.

## Measurements

**The paired rig's target is not shown.** Each line is one run, of `bench steady --rig large --replicas 2 --celebrities 5 --removal`.

| run | marked or stale reads | failed reads | giants acknowledged | other writes, p99 | read p99 |
|---|---|---|---|---|---|
| 400 shares, unscaled, reads of all ids | 1,140,374 | 1,060,144 | 19 to 51 s | 3.9 s | 19 s |
| 16 shares, a core for each copy, `--slowdown 2`, with rounds | 0 | 0 | 2.8 to 2.9 s | 60 ms | 18 ms |
| the same without rounds, on a busier machine | 5,161 | 0 | 0.05 s | 185 ms | 83 ms |

- The run at size was overloaded from its first second, before any giant: acknowledgements took 2.5 s, and the load ran seconds late. The yardstick took 0.33 s there, so F is 1.3. Every answer that was checked was right.
  Reading all ids was a wrong guess at the rig, since it caches far more than the large rig does for each core. The rig now reads an eighth of them, and has not been run at size since.
- At 16 shares a celebrity has 400,000 arcs. So for the run with rounds `GIANT_ARCS` was lowered to 300,000, and the one without is the product as it is. Their worst lags were 1.9 and 4.0 s.
  Clients stay with the half that is doing the work until it is slow or stale, so with rounds the lag comes close to 2 s by design.

Under `chaos scenario giants` and `giants-sharded`, eight writers send giant batches without a pause, and rows of checked vertices go early with them.

| scenario | faults | rounds | rows read | result |
|---|---|---|---|---|
| `giants` | 14 | 168 | 10.9M | every rule was kept. With no fault no read was marked. 26 were when a copy was wiped, 188 in a resize, and 7 in a rollout |
| `giants-sharded` | 10 | 61 | 4.6M | every promise was kept, but writes once waited 4.7 s, where 4 are allowed. That was after a worker's pause had ended, around an election in every stream of the log. The cause was not established |

Two mistakes were found by reading. A new sequencer makes its first cut before it has read the topology, and so took all replicas for lost and ended the round. And an audit's mark that waited for a round made cuts follow each other without a pause.
The first scenario ran before both were fixed.
