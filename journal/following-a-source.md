# Following a source exactly once

## The problem

[A file's ingest](resuming-an-ingest.md) records where each batch ends, as a bookmark, and a successor repeats that batch. A topic
adds three things: several processes that may each believe they own a partition, records that expire, and no end.

## Where the offsets live

| | what goes wrong |
|---|---|
| The group's committed offsets | A commit and a write to our log are two steps. A kill between them loses or doubles a batch. |
| The same, with the first offset as the batch's sequence | The successor's batch begins at the same offset and ends elsewhere. Only one counts, and it cannot tell which. |
| Fence by the group's generation | The broker fences commits, not writes to us. A paused member wakes up and writes what it holds. |
| **A bookmark for each partition** | Chosen. The compare-and-set that kept two file ingests apart is also the fence. |

So the group only shares out work, and nothing breaks if it does that wrongly. `exactly_once.py` is the same for files and streams.
A process that loses the compare-and-set leaves the group and joins again. That costs a rebalance, but it is the same path as a restart,
and in an orderly rebalance the old owner finishes its batch first.

## Not reading the last batch again

A file's successor always repeats the bookmarked batch. For a topic that is wrong: a partition that was quiet for a week has lost
those records to retention, and the connector could never start. We needed to ask whether a batch was applied, and the sequencer could
already say: a *withdrawal* answers with the position if there is one. If there is none, the old process may still land its batch, so the successor
sends the same range of offsets under the same sequence. Either copy will do, so the bookmark needs no checksum of the updates,
and a compacted topic or a changed mapping does not block a restart.

## Rows, not columns

Files are checked as columns. Here each record is checked as it is added, in plain Python, because a bad one must be named
and left out, and a transaction's end must be found. Checking columns and bisecting on failure would be faster for clean data, but we did not need it, and did not build it.

A deleted vertex's row first seemed to mean `remove_vertex`. But that also removes edges whose rows still exist, so the graph would
differ from a fresh copy of the tables, and between two topics it would depend on timing. The default zeroes the features.

We take records one at a time with `poll`. `consume` can serve a rebalance in the middle of a call, and we could not rule out
records from before it being handed to the new stream, past a gap.

## PostgreSQL's first copy

A slot's snapshot ends with its connection. If the process dies when half of the copy is applied, no one can read the other half as of that moment.

| | what goes wrong |
|---|---|
| Copy again from a new snapshot | Edges are counted, not keyed, so the first half is doubled. |
| Copy in order of key, and after a crash replay the slot for the rows already copied | It needs no storage, but it needs a key in every table, compared as the database collates it. And the batch that was in flight cannot be made again. |
| Spool it to a local file | The connector could no longer move to another machine. |
| **Stage it in the same database**, as encoded batches, in one transaction | Chosen. It costs the right to create a table, and 18 bytes an edge for a while. |

Staged batches have offsets just below the slot's first LSN, so the copy and the changes are one stream under one bookmark.

At first the bookmark that claims the slot's name also fixed the mapping, so a first try with a wrong column used the name up. Now each try starts afresh until a row
has been sent. It moves the bookmark first: otherwise a paused process could still send one batch of the older copy, which would be doubled.

The slot is told only of offsets that the bookmark has passed. So "the slot is ahead of the bookmark" always means that changes are lost, and it stops.
To keep that true while only other tables change, the bookmark moves with an empty batch, at most once a second.

psycopg2 has a replication cursor, and psycopg 3 has none. But as we understand psycopg2, it confirms a keepalive's LSN by itself when it thinks that all
messages are flushed, which would break that rule. We did not try it. The two messages that we need are a few lines on psycopg 3's libpq wrapper.

## Measured

[The docs](../docs/connectors.md) have the figures. One thread decodes while another sends the last batch, so the limit is Python's time for each record.

The first version made four named tuples for each record, to remember where a batch could end. With plain tuples, one mark for each record, and a quicker check of ids, the connector's CPU for
an update fell from 6.0 to 4.7 µs for JSON, and from 8.7 to 6.5 for Debezium. Those are single runs, whose rows we did not keep. Other jobs were using the same cores then, and the new code
took only 127,000 and 89,000 updates a second.

Transactions of one row do not reliably reach our aim of 100,000 a second. Each is three messages, and the server sends them one by one. On the same cores and data, PostgreSQL's own
`pg_recvlogical`, writing to `/dev/null`, took from 48,000 to 104,000 in four runs. So we doubt that a faster parser would gain much here, and did not write one.

The suite splits a transaction only under a lowered limit. Once, by hand, we gave a real server one of 1.4M rows and killed the connector after each of its first two
batches. The graph equalled the table, and the workers had counted each row once.

## What the test broker taught us

Twice the fault test stood still, and both times a bare consumer of ten lines did the same. So these are noida-db 0.2.3's ways, and the tests allow for them:

- It lists aborted transactions in every later fetch. A client then drops all that the same producer commits afterwards. Our aborted transactions have a producer of their own.
- It did not expire a paused member in 10 s with a timeout of 6. It never does, so the test [takes such a member out itself](tests-that-fail-now-and-then.md).
- It answers an empty fetch at once, so an idle consumer spins, and it ignores a fetch's limit on size.

It loses acknowledged records when it is killed, so the suite does not kill it. Once, by hand, we stopped it cleanly for 8 s. The connector waited, and went on from the right offset.

The fault test once found a real bug. The cluster was away for longer than `max.poll.interval.ms`, the broker fenced the waiting member, and the connector stopped.
It now joins again, which is safe because the bookmark is the fence that counts.

To see that the fault tests can fail, we made a successor assume that the bookmarked batch was applied. Both ended with a wrong graph.
