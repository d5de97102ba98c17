# `rotate-tokens` upgraded a running cluster of an older release

**How it showed.** This release's `rotate-tokens` was run on a cluster that `4293658` was serving. It said "Serving", and had upgraded the cluster,
which cannot be undone. The old release's commands were refused from then on.

**Found by.** A tester of the operator's tools.

**Cause.** `up` refuses while older nodes run, but `rotate-tokens` had stopped them before it got that far.

**Fix.** It asks first.

**Test.** `tests/cluster/test_upgrading.py`.

**Cost.** None.
