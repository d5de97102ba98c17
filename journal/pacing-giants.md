# Pacing giants

**The problem.** New features for a vertex with 25M followers are 100 bytes in the log, and about 1.5 s of a whole worker. Admission counted bytes and lag, so it let five in at once.
On a fleet that gave lags of 8 s, and everybody's writes were refused. Freshness counts from the acknowledgement, so the wait has to come before that.

## Who knows that a batch is a giant's

| option | |
|---|---|
| the client | not built: every writer would need the list of large vertices, which a write token should not see |
| a worker, asked for each batch | not built: a round trip more for 5,000 batches a second, and writes would need a worker |
| **the sequencer** | every byte passes through it already, for its checksum. Looking up a batch of 300 updates takes 5 µs |

Workers publish their 16,384 largest vertices every 2 s. At 1,000 shares that reaches down to about 14,000 arcs, by arithmetic. Smaller vertices count as nothing:
counting each at the mean degree would make every batch of 25,000 features a giant, and an `ingest` of features would then go at one batch for every three windows.

## Where it waits

| option | |
|---|---|
| the sequencer holds the commit, and answers late | not built: a client takes 0.3 s of silence for a dead server, and moves to another |
| the batch gets its position, and only the answer waits | not built: every later batch would wait behind that position |
| **the sequencer says "not yet", and keeps a place for as long as the writer keeps asking** | nothing is in the log until the turn comes, so repeats, withdrawals and failovers are as for any commit |

A record batch can be committed only once. So a giant that shared one with other batches is stored again, by itself.
A new sequencer takes the last batch before it for a giant, which saves a field in the cuts.

A writer's later batches do not wait. The gateway sends all its callers' automatic writes under one name, so that would have held up other people. Writes that overlap were never ordered.

## When the next may go

It is not enough that the last has been applied. By then 1.5 s of the stream has queued, and a second giant would share that window. So the workers must also get *beyond* the log's end as of that moment.
A report comes after the next window has begun, so this is two windows as a rule.

Five giants were sent at once, by five writers, beside ten writers of 50 batches a second, to a real log. **The worker was a model:** a giant cost it 1.5 s, and the stream a fixed share of its time. One run each, on a busy machine.

| the stream's share | acknowledged after, s | worst lag, s | other writes: p99, most | refused |
|---|---|---|---|---|
| 30% | 0, 2.5, 5.0, 7.6, 10.2 | 2.17 | 156, 218 ms | 0 |
| 42%, as the yardstick | 0, 3.2, 6.1, 9.3, 12.5 | 2.41 | 159, 318 ms | 0 |
| 63% | 0, 4.0, 8.3, 12.5, 16.8 | 3.04 | 193, 261 ms | 0 |

No window had two. The lag is about that of a single giant, its window and the next, which no pacing can shorten: at 63% that is 2.9 s by arithmetic.
That passes the 2.5 s at which all writes stop, so the limit was 6 s until the workers had caught up after a giant. [A later rule](giants-in-an-overload.md) replaced that.

Not tried: working out the followers' rows before the acknowledgement.
