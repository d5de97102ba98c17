# Verifying sooner

`verify` took a user 40 s for 10M edges at width 64. It audits a stripe at a time, so that windows go on between them: 26 stripes for 500,000 vertices on four cores.

We expected the arithmetic to be slow. But a profile of the worker found only 0.6 s of auditing in all. Each stripe waited twice:

| wait | change | the command then took |
|---|---|---|
| Each request for the workers' status lasted 0.25 s, since nobody knows how many will answer. | The first lasts 10 ms, and 1 ms more for each worker. Each later one is a fifth longer, up to 0.25 s. | 10.9 to 12.3 s |
| A report is complete only with the next window's agreement, and a quiet worker began that after 0.25 s. | A worker that has audited does not wait for a write. | 5.1 to 5.8 s |

Those are three runs each, on a busy machine, and the second three had TLS. We did not time the old command there. The command itself used 1.6 to 2 s of CPU, which we take to be mostly its start. The goal was 5 s.

Two options were not tried. Larger stripes would hold up each window for longer. Making the next mark before the last is answered would leave the worker almost no time between audits.

## Under load

A stripe then takes about 1 s, since its mark waits for two windows. One trial with a 255th of the vertices chose their number, but most of that trial's time is fixed. So it chose 99 stripes of 0.04 s, where the aim is 0.1 s.
Trials now go on with wider stripes until that gains under a tenth. The last trial is the first stripe.

These are runs of `16-verify` with 6 shares, one core, 70,000 updates and 175,000 ids a second. The machine was busy, and the load shared its one core with the command. All sampled rows were right.

| | stripes | took, s | fresh | writes refused | the load was late by, s |
|---|---|---|---|---|---|
| before | about 99 | 60 were done in 56 s | 98.9% | 0 | 1.0 |
| after | not noted | **half were done in 60 s** | **90.5%** | **4,834** | 4.5 |
| after | 43 | 56 | 99.8% | 0 | 1.7 |

We put the bad run down to the machine, but did not show that. No run was free of marked reads. A mark still ends a window, so what follows it waits for one more. A lone replica would not need that.
