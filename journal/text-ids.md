# Ids that are text

**The problem.** A UUID key stopped the connector. The way round it was a hash in the user's own code, which [can merge two people](bugs/hashed_ids_can_collide.md): 100M ids in 56 bits do so with a chance of 7%.

## The design

- A client makes a *key* of each id: its type, 48 bits of a hash, and its length. The key stands where an integer id would, and the bytes travel beside it, in whole words.
  So slices, tokens of what was seen, and the sequencer's look for giants are as they were. Every reader of the log checks that each key fits its bytes.
- A whole copy resolves keys just before it routes them (`graph/names.py`). The usual case is one look-up in the index that it has anyway, and one comparison of bytes.
  A name whose key is taken is *displaced* to a free id. Those, and the holders of their keys, are in one small sorted table, which is searched first.
  At 300M vertices with ids of one length, about 160 pairs are expected there.
- A read sends the bytes too, or an unknown id would get the row of a vertex with its key. The threads of reads resolve them in their kernel.
- Snapshots (format 8) have the words beside the ids that they name, so a removed vertex's text goes with its id. A save checks each key again, which stands in for a checksum.
- Loads, replays, backups and rollouts give ids by a table of their own (`graph/naming.py`), and translate a snapshot's.

Which of two names is displaced depends on when idle vertices were released, and so differs between replicas. Nothing that leaves a worker may depend on it:
ties under `latest`, audits' stripes and digests, and the lists of hubs all go by the key, and then by the bytes.

## Options that were not built

None of these was measured.

| option | why not |
|---|---|
| A second hash table, from names to numbers | About 8 more bytes for each vertex, and its own growth beside readers. The index already finds the key. |
| The next free integer, found again by probing | A released name leaves a gap, which needs tombstones. Many ids with one hash would make each look-up linear. |
| Ties by the bytes alone | It is easier to explain. But every tie would read two names, and ties are common, since a batch has one default time. Shortlists' floors would need whole names. |
| Displaced ids that keep the order, so that no kernel changes | A gap can run out, and then live vertices must be renamed under readers. `assuming` cannot do that. |
| A keyed hash | Ties would differ between a cluster, its restored backup and a replay. |
| Rows of one width in batches | One id of 255 bytes would make a backlog of short ones 25 times as large. Reads do have rows, since they are bounded. |

## What it costs

On one core of a busy Zen 5, with UUIDs, as the best of 15 by CPU time. The integers' figures from before the change are in brackets.

| | integers | Arrow | list of `str` | list of `UUID` |
|---|---|---|---|---|
| checking a read of 250 ids, µs | 2.3 to 2.6 (2.3) | 78 | 49 | 70 |
| checking and encoding 1,250 updates, ns each | 39 to 40 (39) | 206 | 228 | 379 |
| the same for 30 updates, µs in all | 36 to 38 (31) | 133 | 128 | 136 |
| decoding in the worker, ns each | 10 (10) | 138, or 63 if freed memory is kept | | |
| resolving among 2.4M names, ns each | none | 96 to 135 | | |

The integers' 30 updates also gained the check for writes of `x` alone, and the two were not measured apart.
A list of `UUID` first took 2,990 ns for each update, with `str` called on each. It is now turned into hexadecimal all at once.
A UUID takes 48 bytes in a worker, so 12 besides itself. An update of an edge takes 98 bytes in the log, against 18.

The standard rig has not been run with UUIDs, so half of its rate is not shown. The log is the likeliest limit: 500k updates/s of edges would be 49 MB/s.
One share was run on a busy machine, at 60k updates/s and 40k ids/s for 20 s, with one core for the worker and four in all, once each:

| | UUIDs | integers |
|---|---|---|
| the worker's cores | 0.63 | 0.62 |
| the log's cores | 1.14 | 1.04 |
| CPU of the route phase, ms | 12.8 (60 windows) | 4.2 (74 windows) |
| peak memory, MiB | 468 | 462 |
| loading, s | 22.5 | 14.3 |
| p99 of acknowledgements, ms | 56 | 40 |
| p99 of reads, ms | 32 | 25 |

Neither run held: both missed the limit for reads, and the load ran late. No row was wrong or stale.
An earlier pair, on cores that tests were using too, did not hold either: UUIDs had 207 refused writes, and integers 375 stale reads.

## What is left

- A replica of several workers refuses text, and relays are bypassed.
- A load resolves every id twice, since it reads edges twice, and holds the names twice until it ends.
- The hash is weak and has no key: the tests make colliding ids by inverting it. Each new one sorts the table of collisions again, and drops the shortlists' floors.
- In a text file any cell may be an id, so none of the guesses about titles, comments and nulls is made. A row whose cells are all names of the header is refused.
