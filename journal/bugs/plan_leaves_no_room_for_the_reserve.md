# `plan` chose machines whose workers would refuse every addition

**How it showed.** For 28.8M vertices and 576M edges on machines of 8 GiB, `graphtide plan` said 31. In `benchmarks/one_of_many.py`, one of 32 such
workers counted as 7.8 GiB with its reserve, and writes are refused at 95% of what the machine leaves. No whole cluster of that size was run.

| `one_of_many.py`, in MiB | planned | resident | reserve, less what the heap has | in all |
|---|---|---|---|---|
| `--workers 32 --shares 3` | 5,514 | 5,226 | 2,755 | 7,981 |
| `--workers 90` | 2,597 | 2,366 | 1,138 | 3,504 |

**Found by.** A tester of the fixes to memory.

**Cause.** The plan filled 70% of a machine. That left too little once [every mirror's row was reserved for](two_cases_were_beyond_the_reserve.md).

**Fix.** It fills 60%.

**Test.** `test_a_plan_leaves_room_for_the_reserve_that_a_worker_keeps` in `tests/cluster/test_capacity.py`.

**Cost.** Where memory decides, it asks for about a fifth more machines: 114 for Kestrelmart's graph, where it said 95.
