# After a giant's window, reads of whole copies failed for a minute

**How it showed.** Six copies took 300,000 updates and 4M ids a second. A vertex with 5M arcs got new features, and all six went stale. Reads failed or were stale for the next 71 s. With 8M ids a second they had not recovered when we ended the run, after 34 s.

**Found by.** [The run on real machines](../runs/whole-copies.md).

| cause | fix |
|---|---|
| A worker that lags holds its reads to a fifth of its cores, or to 80,000 ids a second for each if that is more. That was twice the rated load of a sharded worker's core, and is half of a copy's. Each copy answered about 650,000 ids a second, and the rest queued. | A whole copy is assured 300,000 for each core. |
| A client looked again at every waiting part on each piece of news. With a backlog that took 0.75 of a core in place of 0.06, and the load's machines were full. | After looking at many parts it rests. The same test with made-up workers then took 0.21. |
| All six went on probation together. So every slice was cut up, and sent to copies whose caches were cold for it. | Trouble that most copies share earns none. |

With all three, at 150,000 updates and 4M ids a second, the harm lasted 6 s. We did not run the old code at that rate, nor the new at the others.

**What was left.** In those 6 s, 4,694 reads were still refused, and the copies answered up to 11M ids a second where 4M were wanted. Clients ask a second copy when the first is slow or stale, and nothing bounded that when all were.
The first fix let those repeats take cores from the dataflow, which in one window ran for 0.2 s of a phase and waited for 4.8.

We took the repeats for the cause, and they were the smaller part. We gave six made-up copies 1,000 reads of 3,000 ids in 5 s, with a timeout of 1 s, and had them in trouble for 3 s.
Either all were stale, with a capacity that changed at random around 1.3 times the load, or they had that capacity steadily, and became fresh one by one. Each figure is from one run, on a busy machine.

| each adds to the last | all stale: ids answered for each one wanted | reads that failed | one by one: reads that failed |
|---|---|---|---|
| before | 1.15, 1.14 | 56, 31 | 296, 314 |
| Repeats to a copy that is late, or was stale or busy within 1 s, have a budget of 5%. | 1.03, 1.05 | 12, 0 | 223, 247 |
| If most are stale, a fresh one that is late gets no other's slice. | 1.03, 1.04 | 7, 0 | 67, 65 |
| Nor does any whose queue is so long that the read would be refused. | 1.03, 1.04 | 9, 0 | 92, 50 |
| Or half so long, if several are stale. | | | 21, 18, 28 |

The first copy to be fresh again was sent all six slices, since fresh came before everything else. Reads were then refused, though five idle copies could have answered them with a mark.
With the limit exactly at the point of refusal, the fresh copies' own slices were still refused. A repeat to a copy that is well takes nothing from the budget, so a failover never waits for it.

**Cost.** In the second case about 390 reads were marked, where 105 had been. About as many were fresh as before. When copies answer less than is wanted, the excess is still refused.
We have not repeated the run on real machines.

**Tests.** Four in `tests/client/test_slices.py`, from `test_a_backlog_is_not_looked_at_again_for_each_piece_of_news` on. The first fix has none.
