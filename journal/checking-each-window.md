# Checking that a window applies what the log holds

**The problem.** [A poisoned kernel](a-poisoned-cache.md) dropped 150 of 200 acknowledged rows between the log and the graph, and
nothing noticed. Audits compare a worker with its own graph. Replicas compare digests, but they share a cache, and so a bug.

## Where to compare

Only the last was built. The others fail on what they could promise.

| option | a mismatch is known | |
|---|---|---|
| one sum for the replica, of what was taken and what was applied, in the next window's agreement | after the window is published | Records travel with the agreement, so no owner has a sum yet when it speaks. |
| the same, beside the last layer's rows | before publishing, but after applying | The graph is spoiled, nobody knows whose, and a snapshot may keep it. |
| **a sum for each owner, beside its records** | before applying | The remedy for any other doubt is enough: end the epoch, and read the log again. |

It adds no round, and 16 bytes from each log reader to each worker that it has records for.

A log reader does not know where the window will end, and owners hold what lies beyond it. A sum for each batch and owner
would be as large as the records of small batches. So an owner keeps one running sum of what it is owed, and that must equal
the window plus what it still holds. Each record's hash includes its position and its row of features.

`dataflow/exchange/checksums.py` has its own cursor in the log, and its own code for which end of a split vertex's edge gets a record,
and for what a removal undoes in its batch. It shares with the router only the joining of batches, the ranks of split vertices, and the hash that names an owner.

## What it catches

Fifteen bugs are planted in the simulator, in `tests/dataflow/test_checksums.py`, and each must be refused before any read is wrong.
The poisoned kernel's loss is tried alone, through carriers, with split vertices, and amid crashes. A mismatch fails any other trial, so those show that there are no false alarms.

On a real cluster of two workers with that loss planted, each refused the window 21 times in about 7 s. All rows read as of the old
position, marked stale. The first read after the bug was switched off had all 200 rows, and took 0.03 s.

[Guarantees](../docs/guarantees.md#how-the-cluster-checks-itself) says what it does not cover.

## What it costs

`benchmarks/dataflow.py --shares 2`, with a timer around the check. Each cell is its share of the median window. The machine was busy, and windows varied by two times between runs.

| load | on one thread | in tasks of 2^15 | **in tasks of 2^17** |
|---|---|---|---|
| 1 worker of 4 cores, 400k updates/s | 5.0% | 3.4% | 4.0% |
| the same, 1.5M/s | 8.8% | 5.3 to 7.2% | 4.5 to 4.7% |
| 4 workers of 1 core, 200k/s | 1.2% | 1.4% | 0.9% |
| the same, with 100 split vertices | 2.5% | 2.0% | 2.1% |
| the same, no split vertex, 3,000/s in windows of 20 ms | 3.9% | 2.3% | 2.8% |

**Wrong guess.** I expected one thread to be enough, at about 24 ns for each update. But the rest of a window runs on all cores, so
that was up to 9% of it. The first version is the commit "Check each window's records against a count and a checksum from the log readers, on one thread".
Threads won back half at the highest rate, and less below it. Joining the batches a second time holds the interpreter lock, which is the price of not trusting the router's cursor.
