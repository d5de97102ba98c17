# A refused `graphtide node` had overwritten the running node's settings

**How it showed.** A worker was started by mistake in a running log node's folder, and was refused. When the log node's store next restarted, it had the worker's settings, and snapshots stayed at two copies.

**Found by.** A tester of the operator's tools.

**Cause.** The command wrote its programs' settings first, and only its supervisor claimed the folder.

**Fix.** The command claims the folder before it writes, and keeps the claim as it becomes the supervisor.

**Test.** `test_a_node_that_is_refused_leaves_the_settings_of_the_running_one` in `tests/cluster/test_fleet.py`.

**Cost.** None.
