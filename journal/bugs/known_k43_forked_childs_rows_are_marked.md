# A forked child's first reads were marked

**How it showed.** In a healthy cluster, a child that read at once with a timeout of 0.2 s had 13 reads marked in two runs, and 62 through relays.

**Found by.** [The check of 0.4.0's promises](../runs/promises-of-0.4.0.md).

**Cause.** A new client believes only the log's newest position to be fresh, and [waits in `connect`](frozen_clock_leaves_rows_unmarked.md#why-a-new-client-must-wait) until the workers have that.
A child was such a client, but has no `connect`. So its first read had to reach the log, and then wait out the workers' lag, within its timeout.

**Fix.** A child takes over the log's last answers to its parent, whose clock it shares. It asks the log again at once.

**Test.** `test_a_forked_child_waits_for_no_proof_that_its_parent_has`. In a later run of `copies`, with two copies on three full cores, none of the children's 760 reads was marked.

**Cost.** None. If the parent's last answer is over 2 s old, the first read still waits for one from the log, but not for the workers.
