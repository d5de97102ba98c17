# Bounding what is remembered of writers

## The problem

Writes are idempotent because the sequencer remembers each writer's sequences. It remembered every name
for ever, and every 10 s it visited all writers of the last hour. A program that used `writer=uuid4()` for
each write stalled the cluster from about 1M names, and at 2.5M `up` no longer finished, because a starting
sequencer repeats those sweeps. CPU time on a busy machine, with one write for each name:

| names | memory | checkpoint | a sweep with nothing due, before | now | loading the checkpoint, before | now |
|---|---|---|---|---|---|---|
| 100,000 | 54 MiB | 7 MB | 148 ms | 0.1 ms | 0.4 s | 1.0 s |
| 1,000,000 | 412 MiB | 76 MB | 1,071 ms | 0.1 ms | 3.8 s | 9.1 s |

Writers are now kept in order of last use, so a sweep stops at the first that is not due. Loading is slower,
since it sorts and counts them so that old checkpoints need no other path. The limit is the first row.

## Names are refused, and sessions are expired

Dropping a name unasked would let a repeat apply twice, so the 100,001st name is refused. The error is
`Overloaded`, after the usual withdrawal: room can be made, and a commit still in flight must not use it.

Refusing new sessions in the same way would stop every new client for up to an hour, once programs connect
28 times a second. But a session's name holds the time at which it began. So it can be dropped at any moment,
if all unknown sessions from before then are treated as too old. The leader puts that time in the cut. A list of
names would not always fit in a record, and a count would need every sequencer to break ties alike.
A name with a time in the future could never be expired, and is refused.

Our own code also made names: one for each write that timed out before its first commit, and one for each pipe
given to `ingest`. Both now use sessions. A client that has not heard the log's clock lately cannot
name a session, and uses one name for all such writes.

## What forgetting leaves

| option | |
|---|---|
| Nothing | A producer that comes back and repeats its last batch applies it twice. Only with `--erase`. |
| A Bloom filter of forgotten names | Fixed size, but that producer could never write again, and new names would be refused at random as it fills. |
| **A hash of the name, and its highest sequence** | Chosen. 16 bytes instead of about 500. Old pairs are errors, and higher sequences go on. |

Tombstones are two sorted columns. At their limit of 2M, adding 2,000 takes 49 ms.

## What we missed at first

A limit on names is not a limit on memory. Each writer may hold 10,240 runs of 24 bytes, which for 100,000 writers
is 25 GB, so the runs have a limit of their own. And each refusal leaves a withdrawal, so a flood of new names
only moved the growth. Past 100,000 of those, one time stands for all, which costs the commits in flight one retry.
Withdrawals also did not count towards the next checkpoint, so a start had to replay the whole flood.

With 1.2M writes under new names, on a busy machine, 100,000 were accepted. Before we counted withdrawals, `up` then took 27 s
after a minute's rest. Afterwards it took 10 s after two minutes' rest, so the two runs differ in more than that.
The longest write during the rest took 0.1 s.
