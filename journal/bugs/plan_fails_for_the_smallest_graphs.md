# `plan` failed for one or two vertices

**How it showed.** With `--vertices 2` it raised `ZeroDivisionError`. With `--vertices 1` it could say that no fleet would keep up.

**Found by.** Two testers of the operator's tools.

**Cause.** Two vertices are always taken for listings, which left no buyers, or fewer than none.

**Fix.** There is at least one.

**Test.** `test_the_smallest_graphs_need_one_machine` in `tests/cluster/test_capacity.py`.

**Cost.** None.
