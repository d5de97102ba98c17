# What each family of model cost

These runs are of 0.1.0. [Models](../../docs/models.md#what-each-costs) has the figures that a user needs.

These are single runs of untrained two-layer models from `python -m graphtide_lab.workloads.model_families`, at `21ccca4` on an AMD EPYC. The graph is that of
[the standard rig](../../lab/benchmark.md#size-and-cores): 2.4 million vertices and 48 million edges, on one worker of 8 cores.

**At 60,000 updates/s, only the typed GraphSAGE keeps up, and only just.** We have not searched for any family's rated load, nor run one for ten minutes.
The rated loads elsewhere in these docs are the stand-in's. With `graphtide-lab bench WORKLOAD --rate 60k --model FILE`, for 60 s:

| | workload | holds | reads with no stale row | send to visible, p99 | workers' memory |
|---|---|---|---|---|---|
| typed GraphSAGE of width 64, with LayerNorm and skips | `steady` | yes | 100% | 1.6 s | 7.2 GiB |
| | `flash-sale` | **no** | 99.8% | 1.6 s | 7.6 GiB |
| weighted GCN of width 16 | `steady` | **no** | 48% | 3.8 s | 6.6 GiB |
| | `flash-sale` | **no** | 45% | 4.0 s | 6.6 GiB |
| GAT of width 64 with 4 heads (40 s, at `a55828d`) | `steady` | **no**, and writes were refused | 33% | 7.3 s | 8.2 GiB |
| the same, on 3 shares of the graph instead of 8 | `steady` | **no** | 95% | 2.2 s | 3.6 GiB |

No row that was checked was wrong. Two rigs shared the machine, and each checked about 550 rows, or 60 for GAT, which is fewer than the command does by itself.
GAT has no figures on `flash-sale`.

The dataflow alone, with `benchmarks/dataflow.py --rate 60000 --model FILE` of `7adf3aaf` (now `graphtide-lab windows`), takes this for each half second of `steady`. Reads come on top, so a
family near 0.5 s has no room. Memory is the peak, and includes making the graph. Four runs shared the machine, so differences of a fifth mean little.

| | width | time | CPU | a read, for each id | memory |
|---|---|---|---|---|---|
| the stand-in (at `c11ef49`) | 16 | 0.19 s | 1.0 s | 1.8 µs | 4.4 GiB |
| GINE, 4 attributes | 16 | 0.31 | 1.5 | 4.9 | 10.1 |
| GraphSAGE, mean and std | 16 | 0.31 | 1.5 | 4.2 | 5.0 |
| GraphSAGE, LayerNorm and skips | 64 | 0.34 | 1.8 | 2.6 | 7.6 |
| the same, with types | 64 | 0.41 | 2.2 | 1.9 | 9.1 |
| weighted GCN | 16 | **1.01** | 6.9 | 2.8 | 7.3 |
| GAT, 4 heads | 64 | **1.24** | 8.6 | 3.1 | 10.0 |
| `TransformerConv`, 4 heads, 4 attributes | 16 | **1.37** | 9.8 | 6.2 | 12.2 |
| GATv2, 4 heads | 64 | **1.57** | 11.3 | 3.6 | 12.6 |

**GCN, attention and any third layer cost a pass over much of the graph in nearly every window**, if the graph has
hubs. One new follower changes a hub's degree, and with it what GCN sends to all the others. Plan for
that at any rate of updates: a pass of a second leaves no room for the 2 s, so give these models more cores for each edge.

Against the code before it served these families, the stand-in's dataflow took 0.99, 1.00, 1.02 and 1.06 times the CPU in four settings
(medians of three alternating runs, at `c11ef49`). The last is `steady` at 60,000, where the old code's own runs differed by a quarter.
