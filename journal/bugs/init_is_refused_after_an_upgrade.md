# `init` could not be repeated after a resize and an upgrade

**How it showed.** A fleet of `4293658` was resized, and upgraded. Its first `init`, which had been harmless to repeat, was now refused for its `--workers`.

**Found by.** A tester of the operator's tools.

**Cause.** A size may be the first or the present one, but earlier releases did not record the first.

**Fix.** Such a cluster's size is compared only while its first replicas serve.

**Test.** The last in `tests/cluster/test_earlier_releases.py`.

**Cost.** On such a cluster, `init` then ignores a size, as it used to.
