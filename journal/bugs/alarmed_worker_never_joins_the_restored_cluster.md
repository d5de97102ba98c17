# A worker that had raised the alarm never joined the restored cluster

**How it showed.** The log was rolled back, and `status` said to restore a backup. The workers were left running, as the documents allow,
and `init` waited for them until it gave up.

**Found by.** A tester of the operator's tools.

**Cause.** The alarm went on for as long as the process lived. It makes no request, so it never met `AnotherCluster`.

**Fix.** The alarm ends when another cluster has taken the log's place, and the worker starts over.

**Test.** `test_an_alarm_ends_once_a_restored_cluster_has_taken_the_logs_place` in `tests/log/test_rollback.py`.

**Cost.** None.
