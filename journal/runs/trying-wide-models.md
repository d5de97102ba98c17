# Trying the wide models

## Exact at every position, and the same bits

**No wrong answer and no difference in bits was found.** The runs were of `ebbe105b` and `e27a2c7c`, on a crowded Zen 5.
The reference was PyG in float64, on a graph kept in NumPy. Each row had its own m, from the modules' inputs and outputs in its neighbourhood.

Models were drawn from SAGE, GraphConv, GCN, GIN, GAT, GATv2 and Transformer. They had widths of 32 to 128, odd ones among them, two or three layers and 1 to 96 heads,
with and without types, norms, skips, encoders, attributes, `latest` and `within`. Weights were times 0.001, 1, 3 or 30. Features were normal, at the limit beside tiny ones, cancelling or subnormal.
Histories grew and shrank hubs, flooded features, removed vertices and had ties in time.

### In one process

355 histories went through `serve`, and 11.4 million rows were compared with the reference. The largest error was 0.25 of the tolerance.
The same writes went to a whole copy of 3 cores, to 3 shards, to a whole copy with a low threshold for hubs that took several at once, and to a cold one. All had the bits of `serve`.
So had 5,952 reads with `assuming`, and 3.9 million reads from a thread that ran beside the windows. Three more models were refused, with the reason, for weights that were too large.

| aimed at | histories | |
|---|---|---|
| Large hubs | 9 | One write could add 60,000 to 240,000 arcs to one. |
| Transposed scans | 13 | In all histories together there were 1,756. |
| The error bound of a patch | 24 | With quantised weights, and features that put pre-activations on the middle of a step. There and in the longest histories, patched and folded states differed by at most 0.012 of their bounds. |
| Logits that magnify packed values' errors | 45 | With weights whose errors add up. The largest error was 0.12 of the tolerance. |
| Interrupted windows, mostly under `latest` | 68 | In all histories, 988 were cut on shards and 536 on whole copies, and memory for caches and patches came and went. |
| The memo | 51 | It had 8 KiB for each core. In 30, three threads read the same vertices at once. |
| Drift, and held writes | 10 | Of 700 or 3,000 steps. 9,291 reads were answered while writes were held. |

- **The proofs are nearly tight.** In 26 models all columns of a group rounded alike, and the last weights subtracted two groups. GraphSAGE then reached **0.90** of the tolerance, at gains just under 9.5 and 19.
  So random models show little about that budget, and a change to it should be tried on such weights.
- 30 models had a head of up to 100,000 times the usual weights, after neighbours that cancel. The largest error was 0.10 of the tolerance.
- With `NUMBA_CPU_NAME=haswell` and `NUMBA_CPU_FEATURES` empty, 72 histories had the default's bits at every step.
- While `serve` held writes, it had 1,227 interrupts, 3 timeouts and 30 forks, beside a reading thread. Every answer was exact.

### In clusters

Nine clusters ran to the end: whole copies of 1, 2 and 3 cores, two replicas, and 2 or 3 shards. In two, one write could add up to 240,000 arcs to a hub. In each a worker was killed and restarted.
Reads, 2.2 million rows read during the writes, and `dump` had the bits of `serve`. So had `assuming` on the whole copies, and `replay` for the seven models without types.

A tenth, a GCN of width 100 on four workers with 1,765 MiB each, ended early. At 42% of its memory a worker refused a write of 82,367 edges with `Overloaded`, since it had room for 80,133 at worst.
The message says to try later. We did not find out whether that would have helped.

### Not tried

Ids that are text, embedding tables, R-GCN, HGT, PNA and GINE; more than 3 shards; the hubs of the standard rig; histories of over 3,000 steps; and a processor that really lacks AVX-512.
