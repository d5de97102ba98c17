# `log_has_copies` and `ready` ignored snapshots

**How it showed.** The three log nodes got new disks, one at a time, each when both signals were true. The snapshot's copies went from 2 to
0, and a worker's restart lost the graph.

**Found by.** The review of `4293658`.

**Cause.** A new disk gets the log in seconds and the snapshots in minutes. Both signals looked only at the log.

**Fix.** Both ask `snapshots/copies.py`, as `status`, `resize` and the gateway's status page do. `log_has_copies` needs all three copies of each snapshot that a log
node keeps. A node is ready once it has its own copies, and every snapshot would survive the loss of a machine. No answer from the registry
counts as no.

**Test.** `tests/cluster/test_status.py` gives each signal snapshots in eight states.

**Cost.** A node with a new disk is ready only after its snapshots have come, at 16 MB/s.
