# Where the five wide models spend their time

This is `d4c60629`, before [the second round of tuning](../finding-pages-together.md). Each model ran once in `graphtide-lab windows`, on 8 shares at its target rate, with windows of 0.5 s and their 160,000 ids.
The prototypes are the design's, in C. They ran in the same minutes, on the same four cores of a Zen 5 that other jobs kept busy. **The same work took up to twice as long from one run to the next,** so only the large gaps are certain.

All figures are ms of CPU. The *limit* is counted, and not measured. It is the larger of two sums: cache lines that must come from memory or go there, at 3.5 ns, and multiply-adds, at 60 in a nanosecond.
A bare loop fetched random rows of 9 lines in 22 to 40 ns there. The prototypes do not change lists, and two of them leave out more, as noted.

| model, updates in a window | part | ours | prototype | limit | what the limit counts |
|---|---|---|---|---|---|
| `sage-128`, 125,000 | routing, lists, publishing | 159 | | | |
| | hidden rows | 900 | 276 | 150 | 593,000 patches of 72 lines |
| | the last layer's 7.5M deltas | 795 | 620 | 260 | 8 lines each, their differences, and the sums |
| | reads | 385 | 168 | 80 | 2.6M rows and 99,000 aggregates |
| | **all** | **2,239** | 1,064 | 490 | |
| `sage-128-latest`, 200,000 | routing, lists, publishing | 567 | | | |
| | hidden rows | 610 | 280 | 150 | 588,000 patches |
| | the hubs' last layer | 64 | | | |
| | reads | 254 | 360 | 45 | 1.6M rows |
| | **all** | **1,495** | 640 | 195 | |
| `gat-128-latest`, 75,000 | routing, lists, publishing | 281 | | | |
| | hidden rows | 1,106 | 768 | 200 | 268,000 folds of 20 rows of 9 lines, and their outputs |
| | the hubs' last layer | 131 | | 15 | |
| | reads | 361 | 312 | 50 | 1.6M rows |
| | **all** | **1,879** | 1,080 | 265 | |
| `gcn-64`, 30,000 | routing, lists, publishing | 76 | | | |
| | hidden rows | 1,925 | 1,004, for buyers only | 380 | 2.28M patches of 48 lines |
| | the hubs' last layer | 919 | 488 | 80 | each sender's row once, and the arcs |
| | reads | 522 | 292 | 250 | 9M rows of 8 lines |
| | **all** | **3,442** | 1,784 | 710 | |
| `gat-64`, 30,000 | routing, lists, publishing | 82 | | | |
| | hidden rows | 770 | 320, for buyers only | 80 | 151,000 folds |
| | the last layer's scans | 1,587 | 876 | 370 | 21M rows of 5 lines |
| | reads | 1,084 | 564 | 160 | 9M rows |
| | **all** | **3,523** | 1,760 | 610 | |

Every model takes about twice its prototype's time, and over four times the limit. The largest gaps to the prototypes are the hidden rows of GCN and SAGE, and attention's folds and scans.
The prototypes' hidden rows are int32, which [cannot be proved exact](../patching-hidden-layers.md#what-the-prototypes-do-and-why-it-was-not-built), and they keep y and z, so a changed arc takes no product.
