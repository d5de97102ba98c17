# A running cluster that was copied over a stopped copy passed for stopped

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** After `cp -a` of a running cluster over an earlier copy, `up --moved` served without an acknowledged edge.

**Cause.** The earlier copy's file `stopped` was still there.

**Fix.** A running cluster has a file `started`, which is copied too. `--moved` refuses a copy that has it.

**Test.** `test_so_they_are_if_an_earlier_copy_has_left_its_mark_of_having_stopped` in `tests/cluster/test_copies.py`.

**Cost.** A stopped cluster that is copied over an earlier copy of a running one is refused too, unless what is left over is deleted, as by `rsync --delete`.
