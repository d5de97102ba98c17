# HTTP callers got old rows unmarked after a gateway was frozen with its worker

**No fix** for a cluster that is [frozen whole](#what-is-left). That none is is [an assumption](../../docs/guarantees.md#what-is-assumed). Any other freeze is noticed.

**How it showed.** A gateway and the only worker were stopped for 3 s, and a preloaded library took that time off their clocks. A write was acknowledged at the start, and their links to the log came back 0.3 s after them.
In 3 of 3 trials the first HTTP read lacked the write, and had no mark.

**Found by.** Reading [the earlier fix](frozen_clock_leaves_rows_unmarked.md), which took the gateway for the reader. Its callers were never frozen.

**Cause.** The gateway checked the worker's clock against its own, and both had stood still.

**Fix.** Workers record their boot id. A gateway that has the same one asks the log nodes for their monotonic clocks: once a second, and with each read, by a question that leaves after the read has arrived.
It takes the first answer from another machine that it has heard before. If that clock has gained on its own, it marks all rows for 2 s. With no answer it marks the read. `edges` and `features` get 503 in both cases.
The same trials then gave no old row unmarked.

| option | |
|---|---|
| Compare clocks only in the background | The first read after a freeze comes before the next comparison. |
| Ask the sequencer for a position with each read | Each read would wait for a cut, of up to 20 ms, and for any election. |
| Ask on every gateway | One that has no worker beside it is safe already, and would mark all rows whenever it alone was cut off from the log. |

Our first version passed its tests with made-up log nodes, and did nothing on a real cluster: log nodes stopped telling the time once they saw a model without `keep`. The 3 of 3 above are from that version.

**Test.** `tests/gateway/test_outside_clock.py`, and `test_rows_are_marked_and_features_refused_once_other_machines_have_run_on` in `tests/gateway/test_many_reads.py`.

**Cost.** Only for a gateway beside a worker, with a log node elsewhere. A read waits for a round trip to a log node, which runs alongside its own. Each process asks at most every 3 ms, so a busy one adds up to that.
In one run on busy cores, with Python proxies before the log, the median read took 4.4 ms there, and 2.2 ms at a gateway away from the worker.
While the gateway moves from a lost log server to another, its reads wait, and those with short timeouts are marked.

## What is left

A cluster on one machine is frozen whole, log and all. Take a worker that has yet to apply a batch which was acknowledged 0.5 s ago, and a request that arrives now.
In a second history, the machine is first frozen for an hour. Every clock and every message on it is the same in both, and a request carries no time. So the gateway does the same in both.
To be right in the second, it must hold or mark *every* read until the workers have the newest acknowledged batch. Under steady writes each read would then wait out the workers' whole lag,
and one with a shorter timeout would be marked in a healthy cluster, which breaks the other half of the promise.

So there, rows can lack the batches of the last 2 s before the freeze, until the worker has applied them. None was acknowledged during it. `test_a_cluster_on_one_machine_marks_no_read_for_want_of_another_clock` tests the rule.
The same holds if several machines are frozen at one moment. A Python client on another machine notices either.
