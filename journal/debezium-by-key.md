# Following Debezium by key

## The problem

Debezium gives an at-least-once stream of keyed rows. Our edges are counted, so an add or a remove is not idempotent. The connector did not know what it had last applied
for a key, and guessed from `before` and `source`. Each wrong guess got a detector: 14 files and 1,847 lines at `7adf3aaf`. Five bugs were still open:
[repeats](bugs/debezium_repeats_are_applied_twice.md), [equal rows](bugs/debezium_equal_rows_look_like_repeats.md), [backfills](bugs/debezium_change_overtakes_a_backfill.md),
[placeholders](bugs/debezium_placeholder_deletes_vertex_0.md) and [renumbered keys](bugs/debezium_deletes_a_vertex_that_has_a_row.md). A review then found
[a sixth](bugs/debezium_placeholder_leaves_an_edge.md), with PostgreSQL's default settings.

## The decision

The promise is now that the graph equals the last record of each key. `before` is never read. The Kafka package went from 3,301 lines to about 1,700.

| where a key's last row lives | | |
|---|---|---|
| nowhere, as before | needs `before`, and a way to tell a repeat in every database's log | did not converge in four rounds |
| in the engine, as a hidden attribute of the edge | 25 to 50 B an attribute, so 300 to 600 GB of RAM a replica at 6B edges (worked out). It still trusts `before` | no |
| in the engine, as a table by key | about 280 GB a replica (worked out), and a partition could no longer replay alone | no |
| **on the connector's disk** | the review measured SQLite at 38 B a row, and 247,000 rows/s with rising keys or 37,000 with random ones. We store JSON, which is larger, and did not measure its size | chosen |

Vertices need no state if the key is the id, since setting features is idempotent. `remove_vertex` is not, and has no order against other partitions, so it is refused.

### Tying the file to the cluster

The bookmark holds a 128-bit sum of a hash of each key with its edges. A process adds up the whole file whenever it opens it, and trusts it only if the sums agree.

- **Pending changes, or an undo record.** The first plan kept a batch's changes pending, with its sequence, until the cluster had applied it. That takes two synced writes, and
  lookups in two tables. We write the changes at once with what undoes them, in one transaction. The sum says which side is right, so no sequence is needed.
- **Neither.** Saving only after the cluster has the batch is simpler still, and the last batch could be read again. But compaction may have taken it, and then a crash alone would cost a reload.
- **A stored sum** would spare the scan, but would trust a damaged file. SQLite has no checksums.
- **Repeating a predecessor's batch,** as other streams do, is wrong here. The bookmark keeps the predecessor's sum, and compaction may have changed the records since. So an unapplied batch is abandoned.
- **A lock on the file** would let a paused process hold up its successor for good. Instead the last to open it owns it, and another's next save fails. It is opened before the bookmark is read.
  In the other order, a slow process could take the file back to an old bookmark. A rebuild is one transaction, kept only if its sum is right, so a failed one leaves the only copy alone.
- **The default place** is beside the mapping file. A home folder would work silently in a container, and be lost with it. A mapping in a read-only mount fails at once, and asks for `--state`.

### Is `key` needed in the mapping?

The records' own keys would do, and no user would have to add a line. But `message.key.columns` is often set to a column that is not unique, for the sake of order. The last record of each key
would then silently drop edges, and a second insert of a key looks just like a repeat. So edges must name their key, and the message says that it has to be the primary key.

### What stops it

- **A second snapshot,** since it does not carry the deletes that were missed. Two snapshots are told apart by all of `source` but the fields that are known to vary by row. A list of the fields
  that give the place would pass two snapshots of an unknown database as one. This way, an unknown database stops loudly. We read in Debezium's source that PostgreSQL's place is set once for a snapshot.
  **We did not run Debezium:** this machine reaches no Maven repository. At first an incremental snapshot's rows did not count as changes, so an ordinary snapshot after them passed.
- **A key outside its default partition, or a new number of partitions.** librdkafka has Java's partitioner, so that is one call. A key's bytes include its schema, so widening the key's column moves rows
  without either sign. The bookmark therefore holds a hash of the key's form too.
- **An update of a key,** unless the mapping says that it is not deferrable. In a renumbering, the new row 2 comes before the old row 2's delete, so keyed state does not help.
- **Compaction, once a tombstone can have expired.** The old code read its history again to see whether compaction had run during the first read. Now a gap passes while less than `delete.retention.ms`
  has gone by since that read began, which is Kafka's own promise. That trusts the connector's clock, to within that time. Renewing it whenever the connector has caught up would spare later stops,
  but an end-of-partition event may have waited in a queue for any time, so we left that.

These are stops and not bad records, so a dead-letter file does not pass them.

## The test

`tests/connectors/test_debezium_histories.py` runs seeded histories of a table through the real decoder, partition, SQLite file, stream and bookmark, with the topic and the cluster in memory.
They have repeats, key changes, backfills, crashes on each side of a send, zombies, lost and old disks, retention, compaction, expiring tombstones and lost slots.
A stop counts only if the history had the faults that explain it.

| | histories | right | stopped for a reason | wrong |
|---|---|---|---|---|
| as it is | 3,000 | 2,425 | 575 | **0** |
| planted: the file is trusted without its sum | 1,000 | 383 | 123 | 494 |
| planted: a second snapshot is let through | 1,000 | 891 | 104 | 5 |

Of the 575 stops, 264 were at a second snapshot, 205 for a state that could not be rebuilt, and 106 for compaction.

The suite runs 300 histories, and both planted faults. Seeds were used rather than Hypothesis, since a history takes 25 ms and its seed is enough to replay it.

- **It found one fault in the first version.** A zombie whose offset had been trimmed stopped with "no longer has offset", though its successor had applied those records. A stop now first checks that the bookmark has not moved.
- **It leaves out a lost slot together with compaction,** and gives a second snapshot many rows. The review's model had one wrong history in 50,000, in which compaction removed the second snapshot unread.
  No reader of the topic can see that, so "Debezium publishes every delete" is a stated assumption.

## Cost

One run of `benchmarks/connectors.py` each, on three cores of a machine with a load average near 70. The earlier figures had four cores and a load near 13, so the other two formats serve as a control.

| the connector's CPU for an update | earlier | now |
|---|---|---|
| Debezium | 5.9 to 6.5 µs | 25.9 µs |
| JSON | 4.7 to 5.1 µs | 7.4 µs |
| Arrow | 1.7 to 1.8 µs | 2.6 µs |

So Debezium costs about three times as much as it did when it was last recorded. We have not profiled it. Each record now has a key to parse, a lookup and a write in SQLite, and a hash.

The benchmark at first never ended, and we suspected the tests' proxy. Its first 1,000 deletes were of no row, which now gives no update, so its count was never reached.

## Checked against Debezium's source

A later test read Debezium's repository at `fe6f815252`, and still did not run it.

- For PostgreSQL, MySQL, MariaDB, Oracle and SQL Server, each row of a snapshot changes only the time and the table in `source`. Those are among the fields that we leave out.
- An incremental snapshot's rows are sent between `incrementalSnapshotEvents` and `postSnapshotCompletion`, so they carry its mark.
- An update of a key is a delete and an insert, with the two headers that we look for.
- **Truncations are skipped by default** (`skipped.operations=t`). So the stop at a truncation works only with a setting that the manual did not name. It does now, since no reader of the topic can see what was never sent.
