# Log readers keep what a replay will need

## The problem

A newcomer's snapshot is up to 180 s old. At 400,000 updates a second that is 1.9 GB of log, of which it needs a five-hundredth. But the log is not keyed by vertex,
so the 59 log readers fetch it all, and each of them reads every cut too: on paper 4.5 GB more. [Pacing](pacing-a-replay.md) keeps that from deposing the sequencer, and lets each have only 71 kB
in flight. Among 931 workers, at under half that rate, 29 s passed from the takeover to the first publication.

## Options

Only the last was built. The others' figures are by arithmetic.

| option | verdict |
|---|---|
| A snapshot every 30 s | Three copies of about 150 MB are 15 MB/s from each worker, which is more than its exchange. |
| Pace less | The log's three machines would still have to send 6 GB. |
| Each worker's records are kept by a peer too | It doubles what is routed, and needs a second way to replay, with its own checksums. |
| **Log readers keep the batches that they have already fetched** | Chosen. It costs no traffic. The dataflow is unchanged, since only `seek` is quicker. |

A `take` moves its batches, audit marks and clocks to a queue, and a `seek` moves them back. If the queue does not reach far enough, the feed asks the log, as before.

A reader keeps up to 128 MiB, which on paper is ten minutes at 400,000 updates a second, and under three at 1.5M. It gives that up before the graph's room would be under 2% of its memory.
Kept batches count at their real size. A batch on its way counts 2 kB more, by which 180 s of small batches would have been thirteen offers, and not four.

Replicas of up to 16 workers keep nothing. They save a snapshot after a second's worth of replay.

## If the lost worker was a log reader

That is one loss in sixteen, and its replacement has to ask the log. With a 59th of the pace it would take about 2,500 round trips. So new log readers share a budget of their own,
and one alone has all 4 MiB. The most that the log is asked for at once is therefore twice what it was.

## What was measured

A real cluster of 17 workers lost a log reader and its disk under load. The survivor whose log we read replayed from memory, and all 107,140 rows that were checked were right.
In another, a spare replaced a paused worker during writes. All 16 survivors replayed from memory, and 20,000 embeddings had a lone worker's bits.
Other programs had their four cores for much of the time, so the times mean nothing. **The gain has not been measured,** since it shows only where the log is the bottleneck.
