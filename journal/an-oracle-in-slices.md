# An oracle in slices

Since [the large rig](the-large-rig.md#the-oracle), a slice no longer holds its edges, and nothing is dealt before a check.

**The problem.** The [large oracle](checking-at-scale.md) holds the whole graph: at 1,000 shares,
77 GB of edges and 19 GB of features. Checking only a sample does not by itself make that smaller. A
buyer's 24 listings are drawn by popularity, so a few of them have millions of followers, whose
features all count. A celebrity's second layer needs the first layer of 25M followers, and those
need the features of nearly every listing. Ten sampled hubs reach most of the graph.

## Options

Only the last was built. The figures for the others are arithmetic, for 1,000 shares.

| | why not |
|---|---|
| Collect each sampled vertex's two hops in one process | one celebrity's are 600M edges |
| Sample only vertices with no hub nearby | leaves out just the code that is new at scale |
| Slice by listing, as the generator does | a buyer's edges are then on 24 machines, and every position needs a shuffle of first-layer rows: 19 GB at the least |
| Every machine makes all the edges again, and keeps its buyers' | no network, but each makes 6B edges |
| **Slice by buyer, and compute features from the vertex's number** | |

A slice by buyer has all that a buyer's first layer needs, except the listings' features, which are
3.2 GB. So the generator changed: a loaded vertex's features are now the sum of three rows, picked by
its id from three tables of 4,096 normal rows. Anyone can compute anyone's, so none need be dealt.

The load machines deal the loaded edges to each other once, and each run's updates after it. For one
position each then makes a single pass over its slice, and sends the first machine a count, a sum and
a maximum for each listing that matters. What travels grows with the sample and the machines, and
not with the graph. The price is generality: it knows two layers, and counts on edges running from
buyers to listings. It is tested against the large oracle, which is tested against the plain one.

## Checking after the last run

At first each run checked its own answers, and saved the slice for the next. On 17 workers that left 50 to 80 s between
runs, in which the cluster idled. At Kestrelmart's size we could afford 25 minutes in all.

| | |
|---|---|
| Check in the background, during the next run | The passes take every core of a load machine, and a late generator spoils a run. |
| Skip the checks of short runs | Their updates must still be replayed for the later ones, and their answers go unchecked. |
| **Keep evidence, and check all runs at the end** | The workers, which are three quarters of the cores, can be given back first. |

A run's evidence is its sampled rows, live and quiet, and the position of each batch: 16 bytes for each, or 0.8 MB a second at 1,000 shares. The batches
follow from the seed. Every load machine keeps all of it, because we have had machines taken from us, and one lost slice used to end all checking.
The price is that a wrong answer is found late. Slices are no longer saved, which removed the code that tracked changed features.

Clients are also forked from one process that has done their imports. With three load machines on six shared cores, 6 s now pass between two runs.

## What we got wrong

- We sized the blocks of the pass to fit a core's cache, at 3,000 rows. With eight threads, four
  shares took 4.7 s, against 6.5 s with one thread: NumPy's short calls queued for the GIL. At 12,000
  rows they take 1.4 s.
- A listing's edges used to belong to one share. At 1,000 shares that gave one writer 25M edges of
  one celebrity, and that celebrity a fifth of the updates that its popularity is due. Giants are
  now dealt among all shares. At 8 shares there is none, so earlier figures still compare.
- The table of degrees was 50M numbers in every process, and each reader kept 8 bytes for every
  vertex. Degrees now come from a formula. A writer for 1,000 shares starts in 0.1 s and 230 MB.

## Judging without a common clock

A row is stale if it lacks a batch acknowledged 2 s before the read began, and those two times may be
on different machines. Allowing for the clocks' error would blur the limit. But positions order all
batches, and every writer is given one every 20 ms. So the highest position that a machine's *own*
writers had been told is a tick or so behind the highest that anyone had, and each machine judges its
reads alone, on its monotonic clock. It is blind only while its own writers alone get no answers, and
that fails the run anyway. Wall clocks only line the meters up with the run.

Each machine then boils its records down to counts and histograms for each second, which add up. The
benchmark on one machine now goes through the same tallies.
