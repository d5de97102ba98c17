# A `trust-this-disk` that came too late lost data at a later start

**How it showed.** The file was created on `log-0` when it was no longer waiting, and stayed there. Later `log-1` missed 20 batches, `log-0` came back
with an older copy of its disk, and `log-2` was down. The two elected a leader that lacked the batches, and the cluster did not recover.
Without the file, `log-0` waited for `log-2`, and nothing was lost.

**Found by.** A tester of the log, from an earlier tester's lead.

**Cause.** A node looked for the file only while it was waiting, which it does for a moment at every start.

**Fix.** A node that is through its gate, and hears all three servers, deletes the file and says so. One that is created during an outage still
holds for the next start, unless the outage ends first.

**Test.** `test_trust_that_comes_when_no_node_is_missing_is_not_kept_for_a_later_start` in `tests/log/nats/test_wrong_disks.py`.

**Cost.** Each log node looks for the file twice a second. It cannot be created in advance on a healthy cluster.
