# The second full-size run

One cluster at `d8b6dd4a`, seed 2841958075, on the quiet Zen 5: `bench steady --rig large --load-cores 7`, and then six more steps on the same graph. So the worker had 22 cores, and not 24. TLS was off.
The graph was made from its seed, and snapshots were checked and discarded. It was fresh after 318 s. **No step holds.** [What changed, and what is left](../the-large-rig-holds.md).

**We changed the running worker twice, with a debugger,** since loading again would have taken the time that we had.
From step 2 on, additions were priced without the share of links. That is about what has since been committed. From 57 s into step 7, it refused additions at 97.5% of its memory and not 95%, and attaching stopped it for 1.6 s. That is not in the product.

| step | s | offered: updates/s, ids/s | writes refused | ack p99, ms | read p99, ms | reads with no stale row | what happened |
|---|---|---|---|---|---|---|---|
| 1 `steady` | 60 | 1.5M, 5M | 104,876 | 13,744 | 12,319 | 95.5% | It took 981,000 updates and 4.9M ids a second. Room for additions set that. The load was 12 s late. |
| 2 `steady` | 40 | 1.3M, 4.3M | 43,802 | 3,090 | 2,688 | 68.2% | The rates that the yardstick allows here. A celebrity changed by chance at 7 s, for 3.25 s, and the worker did not catch up. |
| 3 `steady` | 20 | 940k, 3.1M | 0 | 166 | 27 | 100% | No giant changed. |
| 4 `steady` | 20 | 940k, 3.1M | 0 | 191 | 32 | 100% | The dataflow's threads were pinned. |
| 5 `steady` | 180 | 750k, 2.5M | 0 | 187 | 26 | 97.2% | One celebrity: a window of 3.1 s, and a lag of 3.8. The load's reads were 13 ms late at p99. |
| 6 `steady` | 44 | 750k, 2.5M | 41,216 | 2,225 | 35 | 93.4% | Five celebrities. Two were saved within 4.3 s, with a lag of 2.85 s. Then the worker was full, and refused the other three. |
| 7 `flash-sale` | 180 | 750k, 2.5M | 226,400 | 2,096 | 379 | 98.8% | Full until 57 s. After that it took the rate, but for the seconds around a celebrity. |

In step 5 a mean window took 303 ms: route 8, apply 50, layer 1 32, layer 2 201 and publish 12, for 56M gathers. Audits added 20 ms, and saving 138.
The worker used 13.6 cores, the log and its sequencer 3.1, and the load 5.5.

| | measured | required |
|---|---|---|
| a snapshot under load | 46.6 GB, in 194 s; the first took 220 | 50 GB, 5 minutes |
| peak memory for each share | 109.4 MiB in step 1, and 111.9 in step 7, after 8M new vertices | 115 |
| a window with one edge, 32 of them | 2.0 to 7.0 ms, with a median of 4.2 | 10 |
| `verify` | 35% in 150 s, when we stopped it. The worker's peak rose by under 0.4 GiB | it ends |

[Each step has its row](../../benchmarks/results/large-rig.csv). `purge`, `dump`, `backup` and a read's cost inside the worker were not measured at this size.

## The answers

All 179,135 rows that were checked were right, at 18 positions: one for each minute of a step, and one after it. The largest error was 1.7e-6. No position went back, no unmarked row was stale, and no audit failed.
The oracle took 32 minutes on 14 to 18 shared cores, or about 100 s for each position.
