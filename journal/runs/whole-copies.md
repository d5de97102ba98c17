# Whole copies on real machines

## The questions, written before the runs

One machine cannot hold two copies of 200 shares beside their load, and its links cost nothing.

1. Can the log feed every copy, and can a newcomer catch up, over real links?
2. Is a lost copy unseen, and does a lost log machine hold writes for under 4 s, when a machine falls silent without closing its sockets?

A rehearsal with two copies comes first. It asks whether 200 shares fit a machine with 32 GiB of memory and 32 GiB of disk, with every default, and what rate its 8 cores take.
