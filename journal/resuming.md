# Recovering in 10 s under load

## The problem

At 250,000 updates/s a lost worker was not fresh again after 23 s, where 10 are allowed. And
[rebuilding everything](recovery-by-rebuilding.md) makes every survivor send every row again, which
between machines is the dearest thing that a worker does.

## What survivors keep

1. **Nothing but the graph**, as before.
2. **Mirrors and aggregators**, finishing the interrupted window with deltas. Survivors would have
   to keep every arc that changed during the outage. And after 15 s of even the base stream, the
   last layer is dense anyway. Not built.
3. **Mirrors only.** A scan sets the aggregators again, and needs no network. So the only question
   is which rows a peer may lack, and sending too many is harmless, since rows are values.

We built the third (`dataflow/recovery.py`). A peer may lack the rows written since the last
window, those of the last exchange, and those that it has only lately begun to mirror. There are no
acknowledgements: whoever has heard everyone agree on the next window knows that all ended the last.
A newcomer is sent everything. After an audit's finding, or with more than a quarter of the workers
new, all rebuild as before.

`benchmarks/recovery_rows.py` counts the rows that one worker sends, carries and receives after an
outage of 15 s, on a hundredth of a share each:

| workers | all rebuild | the newcomer | a survivor |
|---|---|---|---|
| 8 | 95,607 | 95,607 | 23,713 |
| 64, in a grid | 373,147 | 250,101 | 62,927 |

So survivors do a quarter to a sixth of the work. But **the newcomer sets the time**, and on eight
workers it saves nothing. We had expected this change to win the 10 s. It makes a broken link cheap,
and takes a third off the newcomer on a grid. The seconds came from elsewhere.

## Where the seconds came from

| change | effect |
|---|---|
| Lists are restored at their final size, in two passes (`graph/snapshot/restoring.py`) | 2.4 s of user CPU became 1.2 to 1.9, on a busy Xeon |
| A snapshot after 1.5M records, or 4.5M if the lag is high, instead of 96 MB of log | about 25 s of log to replay at 250,000 updates/s, not 60 |
| Fresh memory is touched before the replay, and the last replay step is topped up | the first view is younger when it is published |
| Numba is kept from importing SciPy | about 0.2 s, where it is installed |

Only the first was measured alone. Together, on the standard rig and quiet EPYCs, in seconds:

| | 250k, kill | 250k, wipe | 200k, kill | 200k, wipe |
|---|---|---|---|---|
| from taking the assignment to joining | 0.5 | 0.5 | 0.6 | 0.5 |
| restoring | 1.6 | 1.3 | 1.6 | 1.2 |
| touching memory, replay, and the first window | 4.8 | 2.7 | 4.8 | 2.0 |
| the rest: starting, and windows until no row is stale | 2.7 | 1.7 | 2.0 | 1.4 |
| **fresh again** | **9.6** | **6.2** | **9.0** | **5.1** |

A worker keeps nothing on disk, so kill and wipe are the same fault. Each kill was the first run on
a new virtual machine, and each wipe came after several. We think that the difference is memory
that the machine had never touched, which elsewhere costs us 3 ms for each MB.

## With two replicas

At 250,000 updates/s, 658 reads still had a stale row. We had blamed the client, for staying with
the frozen replica. But the lag reached 2.0 s before the fault too, at about the rhythm of the first
snapshots, whose copies touch new memory. A worker now makes one copy before its first window. We
did not repeat that run. At 200,000 no row was stale, with a worst lag of 2.07 s from sending.

## What the simulator missed

We planted five mistakes in resuming, and at first it caught three. The other two need one worker to
end a window that another has not ended, and then a recovery that runs to its end. But in a trial
with a dozen crashes, the replica was still recovering at 92% of them. Trials may now be calmer, and
a stopped worker may go on sending, as across a one-way cut. Even so only one trial in 30 to 60
caught those two. So `tests/dataflow/test_recovery.py` also cuts a worker off at every step of a
window, which catches both every time.
