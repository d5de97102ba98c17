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

