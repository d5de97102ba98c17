# Verifying sooner

`verify` took a user 40 s for 10M edges at width 64. It audits a stripe at a time, so that windows go on between them: 26 stripes for 500,000 vertices on four cores.

We expected the arithmetic to be slow. But a profile of the worker found only 0.6 s of auditing in all. Each stripe waited twice:

| wait | change | the command then took |
|---|---|---|
| Each request for the workers' status lasted 0.25 s, since nobody knows how many will answer. | The first lasts 10 ms, and 1 ms more for each worker. Each later one is a fifth longer, up to 0.25 s. | 10.9 to 12.3 s |
| A report is complete only with the next window's agreement, and a quiet worker began that after 0.25 s. | A worker that has audited does not wait for a write. | 5.1 to 5.8 s |

Those are three runs each, on a busy machine, and the second three had TLS. We did not time the old command there. The command itself used 1.6 to 2 s of CPU, which we take to be mostly its start. The goal was 5 s.

Two options were not tried. Larger stripes would hold up each window for longer. Making the next mark before the last is answered would leave the worker almost no time between audits.
