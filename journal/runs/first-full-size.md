# The first full-size runs

## 64 shares, against the yardstick

`windows steady --shares 64 --windows 11 --celebrities 1` and `yardstick 64 0.5 257 257 1`, by turns, on 32 cores. Every checked row was right. Times are ms.

| machine | our median | the yardstick's | ratio | our celebrity | its celebrity |
|---|---|---|---|---|---|
| Zen 5, quiet, the kernels of `7aa1ef13` | 28.4, 30.1, 23.6 | 13.1, 13.0, 12.6 | 2.2, 2.3, 1.9 | 111, 119, 105 | 97, 99, 91 |
| Zen 3, `1b1609a5` | 109, 106, 45 | 61, 29, 111 | none | 287, 309, 181 | 349, 223, 481 |

The Zen 3's host kept its CPUs waiting for up to 122 s in a run, so that row says little. 0.2.0 took 339 to 371 there on another day. We did not run an older release by turns with these.

On the Zen 5, the phases took: route 1.3 to 2.0, apply 4.0 to 6.3, layer 1 2.8 to 3.8, layer 2 13.4 to 15.9, publish 1.2. "Layer 2" includes computing the first layer's short lists.
Both programs gather about 11M rows. So about 10 ms are in steps that take the yardstick 2, and those are the first to attack.

## 1,000 shares, with no log

`windows steady --shares 1000 --cores 24 --windows 9 --celebrities 1` at `39b5fc32`, seed 2413558577, and then the yardstick on 24 threads. Each ran once on the quiet Zen 5. All 10,015 checked rows were right.

| | median window | celebrity | a read, ns an id |
|---|---|---|---|
| ours | 534 ms | 2.65 s | 2,546 |
| `257 257 1`, which keeps the state that we do | 425 | 1.92 | 1,741 |
| `64 1 8` | 288 | 1.50 | 286 |

Ours was route 6, apply 60, layer 1 30, layer 2 429 and publish 12, for 167M gathers and 33M deltas. Loading took 342 s, and the peak was 105.9 MiB a share.
So even the C program would barely keep up with the state that we keep. The rig needs `64 1 8`'s: aggregators for listings, and the last layer in slices.
Its 288 ms are over 250, so the rig's rates may be divided by 1.15 on this machine. We made no such run.

## The large rig

| | Zen 3, `6eaa26ff`, a third of the rates, 60 s | Zen 5, the same kernels as above, full rates, 180 s, seed 1814446405 |
|---|---|---|
| building the graph from its seed | 577 s | 339 s |
| the first window | 57 s | 24 s |
| memory | 106 GiB on the whole machine | 103.0 GiB in the worker after 45 s; 91% of its limit, with the reserve |
| updates taken, a second | 180,000 to 360,000 of 500,000, and none for 10 s after the celebrity | mostly 0.7M to 1.2M of 1.5M |
| ids read, a second | about 0.3M of 1.7M | 1.3M to 2.4M of 5M |
| the celebrity's window | 9.9 s | 5.1 s |

**Neither run holds, and neither's answers were checked.** We had put a timeout around each. The second's ended the oracle after five minutes, still among the live samples. Allow it far longer.
So there is no report, and these figures are from the progress lines, `top` and the worker's log. No snapshot finished in either run. A light fault test shared four cores during the second's loading.

Where the second's time went:

- **Reads took 5 of the worker's 24 cores, at about 3 µs an id.** Only hubs keep aggregators, so nearly half of all ids are folded, from memory that no cache holds. 5M ids would take 15 cores. Aggregators by use are not built.
- The dataflow had 15 cores. Windows took 1 to 2.4 s, three quarters of it in layer 2, whose threads waited for a core a quarter of the time. A helper that a read preempts keeps the items that it has claimed, which may hold up the others.
- An audit took 0.07 s, and a snapshot a tenth of each window.
- The rig showed the worker up to 44 s behind, far beyond what admission allows. The readers were a minute late by the end, which may explain that. We have not confirmed it.

## 200 shares, with real loaders and stores

Once, on the Zen 3, at `ae5f7596`: `bench steady --rig large --shares 200 --real-stores --slowdown 2 --seconds 120 --celebrities 0`. All 89,170 checked rows were right.

- Fresh after 269 s, with nothing compiled at first. The restore took 48 s of that, and the first window 7.
- It took all 150,000 updates a second, with an acknowledgement p99 of 143 ms and no stale read. The peak was 112.4 MiB a share.
- A save had a tenth of the time, and **did not end within the run.** It is meant to take a minute.
- **A third of the reads were refused, while the worker used 10 of its 24 cores.** It answered a steady 333,000 ids a second, which is one core at 3 µs each. One thread at a time serves a connection, and this rig has few readers.
  That would also explain the 5 cores at full size, with six readers. We have not confirmed it by adding connections.
- The dataflow's threads waited for a core for 0.7 of the time that they ran, though cores were idle. Perhaps woken helpers stay on their waker's core while they yield. That is unexplored.
