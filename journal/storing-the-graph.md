# One container for the whole graph

## The problem

A worker holds 12M arcs, and needs them by target (to scan) and by source (to push). A list has 1
entry or 600,000. A removal must find one exact `(src, dst, kind)` among copies, in constant time
even on a hub. Space must be reused, and no Python object may exist for an edge.

## Options

| | |
|---|---|
| CSR with a log of changes, compacted now and then | compaction stalls a window; scans must merge. Not built |
| one hash table of all edges, beside plain lists | a third copy, about 200 MB. Not built |
| **blocks of 2^k cells in one pool: short ones are searched, long ones are hash tables** | chosen |

One structure then serves by target and by source. A hub's hash table also gives it the segments
that [lost maxima](lost-maxima.md) need, for nothing.

## What we changed after measuring

Profiles of one worker at 2M updates/s in windows of 0.7 s, on a busy Intel machine, so only large
differences mean anything.

| change | before | after |
|---|---|---|
| who mirrors a vertex: a list of workers, then a byte for each worker (`f789efe`) | 35 ms to deal rows to peers | 6 ms |
| copy only rows that a dense window did not overwrite (`f789efe`) | 39 ms, and 38 ms finding them | 12 and 9 ms |
| append to a short list without searching it (`e64a8eb`) | not measured alone | |

Mirrors are numbered in the order that their owner sends them, so a dense stream is written almost
in sequence, and each id is first sought just after the last. We expected that to save a fifth of a
window. Against hashing every id (`--variant hashed_lookups`, 1M updates/s, AMD EPYC) it gave 423,
395, 371 ms against 414, 459, 391: perhaps 6%, and inside the noise. At the rated load
it did nothing at all, until it [looked further ahead](soak.md#looking-for-slack).

## Removing a vertex inside a batch

Applying a window in passes over arrays is fast, but op 3 cuts a window into runs, and a stream
with many would be all overhead. Records of one edge interact only with each other. So dropping the
removed vertices' old arcs first, and skipping every record that comes before a removal of either of
its ends, gives the same graph in one pass.

A removal is sent to every worker, since the router cannot know who holds its edges. That is
nothing on 8 workers, and would need a second step on 1,000.
