# Windows that cost the same at any rate: GCN and GAT with all neighbours

## The problem

`gcn-64` and `gat-64` [held no rate](runs/wide-models-by-turns.md#the-five-models-rates) on a Zen 3. A write waits for one window and then takes another, so a window must last under a second.
A GCN changes nearly every hidden row in each, and a GAT the query of nearly every hub.

These are ms of CPU after the changes below, from `graphtide-lab windows` on 8 shares, with windows of 0.5 s and their 160,000 ids. Each is one run of four windows, with caches that had not settled.
**All figures here are from four cores of a Zen 5 that other jobs kept busy,** compiled for AVX2 unless it says otherwise. Their use of the memory made one scan take from 31 to 72 ns an arc.

| model | updates/s | window | reads | rows computed | arcs scanned | deltas |
|---|---|---|---|---|---|---|
| `gcn-64` | 10,000 | 1,626 | 475 | 2.06M | 19.7M | 53,000 |
| | 30,000 | 2,137 | 709 | 2.18M | 20.0M | 160,000 |
| | 60,000 | 2,454 | 799 | 2.29M | 20.5M | 319,000 |
| `gat-64` | 10,000 | 1,138 | 415 | 73,000 | 15.3M | 121,000 |
| | 30,000 | 1,275 | 443 | 118,000 | 21.0M | 160,000 |
| | 60,000 | 1,523 | 536 | 172,000 | 25.7M | 63,000 |

GCN's reads do the same work at every rate, so that column shows the noise.

## What the lab had hidden

`windows` reads between windows, when there is no undo log. A busy worker reads during them, and then looks up each sender's slot twice: to find its row, and to see that it has not moved.
With the reads put just before the publication, those look-ups were **34% of GAT's folds and 14% of GCN's.** They branched on a slot that was still on its way, and a group's rows pushed its slots out of the cache before the second look.

Now the address is found with no branch, and only as far ahead as rows are fetched. The second look only adds up the slots, since a slot never changes but from 0.

## What each change gained

None changes a bit. Two processes took turns window by window, once in each order, and read before each publication. The second of a pair was often slower by a tenth or more.

| change | what was timed | new over old |
|---|---|---|
| The look-ups of slots | reads of the stand-in, 8 shares, with AVX-512, four pairs | 0.76 to 0.78 |
| | reads of `gcn-64`; of `sage-128`; 3 shares | 1.02, 0.94; 0.91, 1.04 |
| A hub's leaves are scanned as one list | scans of `gat-64`, one pair | 0.95, where unchanged folds had 1.11 |
| Attention's sums take half the lanes at a time, so that none is spilled | an arc in a bare loop, hot; cold | 0.87 to 0.94; 0.92 to 0.98 |
| And its usual rows and full lanes skip branches and masks | the same, with the last change | 0.83 to 1.02; 0.89 to 0.97 |
| **All of those** | `gat-64`, 3 shares: reads; scans; hidden folds | **0.69, 0.68; 0.83, 0.86; 0.93, 0.89** |
| Strips check for overflow once in 512 arcs, and fetch rows into the first cache | strips of `gcn-64` | 0.89, 0.80 |
| Patches of sums bound their images by the window's largest, and a comparison of rows ends at the first difference | patches of `gcn-64` | 0.98, 0.93 |

So `gat-64` and its reads take about 0.8 of what they did, and `gcn-64` about 0.95. `sage-128` is the same. **The standard rig has not been run with this.**

## Did reads become dearer without AVX-512?

[An earlier table](runs/wide-models-by-turns.md#after-the-second-round-of-tuning) left that open. We ran `d4c60629` and this by turns, with reads between windows.

- `sage-128`: 0.83 and 0.79. No.
- `gcn-64`: 1.40, 1.34, 1.19 and 1.19 where the new build ran second, and 0.82 and 0.98 where it ran first. The four runs at 3 shares, in both orders, give 1.03. Its reads now apply the last weights, so a tenth more would be no surprise. Window and reads together took 0.67 to 0.91.

That is the code for AVX2 on a Zen 5, and says nothing of a Zen 3's memory.

## What failed, or was only counted

- **Listing hubs' arcs with the patches' loop,** and a constant stride in that loop. Both wait for the set of bits, and neither gained. We did not keep them.
- **Other orders of attention's fetches:** whole rows at once, runs of 16, the second cache, and a quarter of the pages before each head. All were slower, by up to 2.6 times. Touching both ends of a row gained 5% only with small pages and long lists.
- **A larger memo.** In 0.9 s, reads of `gcn-64` fold 13.7M arcs, and with no collisions would fold 13.1M.
- **Scanning attention from the senders' side, or by ranges of them.** A hub's state is twice a GCN's, for which that is already near a draw. Ranges would gain about 8%, on paper.
- **A larger share for reads beside such windows.** A worker cannot tell a fixed cost from one that grows with the window. So each rule that we worked out also lengthens a flood's windows to 0.7 s or more, [near the sequencer's aim](one-cpu-budget.md#the-rule).
  And with a fixed cost of over 0.57 s for each core, even a third for reads takes the lag past 1.7 s. The budget is unchanged.

## What stands in the way

- At `80cdcc8e`, before these changes, with tripled weights and for 20 s on a Zen 3, `gat-64` met the limits at 8,000 updates a second. **`gcn-64` missed them even at 2,000:** 5,989 reads failed and 2,434 were stale. A gain of 5% is unlikely to mend that.
- A GCN's window moves about 3 KB for each vertex, 27M images and 20M terms of 512 bytes, and its reads 13M rows. Only narrower rows would help much, and [those cannot be proved exact](patching-hidden-layers.md#what-the-prototypes-do-and-why-it-was-not-built).
- On the standard rig the worker is kept to 8 of the 10 CPUs, and fills them. The log and the other nodes need 1 to 1.4 of their two at these rates. Lending the rest to the dataflow might give 10 to 15%. That is projected: it takes the whole rig to see what it costs acknowledgements.
