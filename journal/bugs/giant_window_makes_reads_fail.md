# After a giant's window, reads of whole copies failed for a minute (fixed in part)

**How it showed.** Six copies took 300,000 updates and 4M ids a second. A vertex with 5M arcs got new features, and all six went stale. Reads failed or were stale for the next 71 s. With 8M ids a second they had not recovered when we ended the run, after 34 s.

**Found by.** [The run on real machines](../runs/whole-copies.md).

| cause | fix |
|---|---|
| A worker that lags holds its reads to a fifth of its cores, or to 80,000 ids a second for each if that is more. That was twice the rated load of a sharded worker's core, and is half of a copy's. Each copy answered about 650,000 ids a second, and the rest queued. | A whole copy is assured 300,000 for each core. |
| A client looked again at every waiting part on each piece of news. With a backlog that took 0.75 of a core in place of 0.06, and the load's machines were full. | After looking at many parts it rests. The same test with made-up workers then took 0.21. |
| All six went on probation together. So every slice was cut up, and sent to copies whose caches were cold for it. | Trouble that most copies share earns none. |

With all three, at 150,000 updates and 4M ids a second, the harm lasted 6 s. We did not run the old code at that rate, nor the new at the others.

**What is left.** In those 6 s, 4,694 reads were still refused, and the copies answered up to 11M ids a second where 4M were wanted. Clients ask a second copy when the first is slow or stale, and nothing bounds that when all are.
The first fix lets those repeats take cores from the dataflow, which in one window ran for 0.2 s of a phase and waited for 4.8. Next we would give each client a budget for repeats.

**Tests.** The last two in `tests/client/test_slices.py`. The first fix has none.
