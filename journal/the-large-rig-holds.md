# Towards a large rig that holds

It does not yet: [the second full-size run](runs/second-full-size.md) has the figures. These are the changes around the window, and what is left. [Aggregators by use](state-by-use.md) has those inside it.

## Saves use the time to spare

A save had 30 ms after each window, or a tenth of its time. At 200 shares it did not end in two minutes, though the worker mostly rested.
Now it may have 0.2 s while the period stays under 0.7 s, and only its rate in bytes holds it back. 150 shares, 6.5 GB, then took 37 s on six cores under load, and 1,000 shares 194 s.

The price is that a save takes 30% of the dataflow's wall time at full size, on only 10 of its 22 threads. At 150 shares, 22% of its samples were outside the shared kernels: planning a step, packing and unpacking numbers, and checksums.
On loopback the interval is 60 s, so a full-size worker is nearly always saving.

## Short windows after a slow one

After a giant's window of 2.4 s, the next used to take in all that had queued up. By the measured costs, that is another 1 s for the oldest batch.
Now, for 11 windows after one that took over twice the usual, the feed offers only 0.4 s of work, and a save waits while batches queue.
With five celebrities the longest window took 2.45 s and the worst lag was 2.85 s, which is what this should give. **We did not run it against the old way.**
A window has about 140 ms of fixed cost at that size, so by arithmetic the lag falls below 2 s no sooner than before. Only its peak is lower.

## The undo log of a giant is kept

A fresh page costs this virtual machine 2.2 ms a MiB on one thread, and 0.45 on eight. A celebrity needs 2 GB of old rows, which were given back after each.
A worker with over 67M vertices now touches a ninth of its undo log at the start, and keeps it. That memory was in its reserve already. Its gain was not timed by itself.

## Room for additions

The first step at full size took only 980,000 updates a second, with windows of 0.4 s. We had expected cores to be the limit. It was the price of additions in flight.
Each is priced as if it widened one of the longest short lists, twice over for a hub's links. Since those lists grew from 256 arcs to 2,048, that was 6.4 KB an end, and 8 GB were room for 624,000.
Links' leaves are still short, and this graph has none. So they are priced at their own size. That gives about 2.4M, projected from 40 shares. The run itself had the factor of two taken out by hand.

## The caches give way

In the second run the worker refused additions while it kept 6.4 GiB of caches. Now they get only what is left 1.5% short of the refusal.
A cache over its limit empties its highest slots, 131,072 between two windows, and gives their pages back. Lists of over 256 arcs keep their room.

Emptying the least useful slots would be better for speed, but they are scattered, so no page would come free. Dropping a whole cache and filling it again would take a window of seconds.
The 1.5% is what leaves room for about 2M additions in flight at full size, which a celebrity's window needs.

## Readers go before writers

The load's writers took three of its seven cores, at the same priority as its readers, and reads were sent 13 ms late at p99. Writers are now niced, and a reader has 600,000 ids a second and not 850,000, at which one was 73% busy.
A reader's profile is flat: the event loop has 19% of it, and no line of ours has 5%. So is that of a save, whose serial parts come to about 3% of the dataflow's time at full size. We changed neither.

## What gained nothing, or was not the cause

- **Pinning each dataflow thread to a core.** They waited for a core for a fifth of the time that they ran, and we saw niced threads stacked on one core. At full size, in two steps of 20 s, waiting fell from 20% to 16% of the time run.
  Layer 2 took 237 ms for 64M gathers, against 251 for 77M. A save ended during the second, so the comparison is rough. It is not used.
- **Several threads for a connection,** which we had blamed for refused reads. With a saturated client, reads were refused while the read threads used half a core. Six connections now carry 4.9M ids a second. It was not built.
- **A cheaper client.** The load needs 6.9 cores at 1.3M updates and 4.3M ids a second. In its profile no function of a writer has over 4% of the time. So the load gets seven cores, and the worker 22.

## What is left, in order

1. **Memory.** The worker has 107 to 109 GiB, and a reserve of 4.3. With the log and the load on the same machine, it reaches the 95% at which it refuses additions after about nine minutes. Given 112 GiB of its own, it would refuse them at once.
   The caches are 6.4 GiB of derived state, and should shrink before any write is refused. The second array of heads is 2.2 GiB, and the slots of hubs and of the features' undo log 1.1 each.
2. **A window's 0.45 µs for each update,** which is 68% of the time at the full rate, before its fixed cost and a save. Gathers are 155 for each update. Non-temporal prefetches are untried at this size.
3. **A celebrity's 2.2 to 3.3 s.** In a profile with two of them, folding took 20% of the dataflow's time, finding deltas 14% and applying them 13%. Only work ahead of the acknowledgement would keep every read unmarked.
4. **The read p99** of 26 ms, of which the load's own lateness is 13.
