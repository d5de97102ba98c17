# A reader of `4293658` was given the rows of a restored cluster

**How it showed.** A fleet of `4293658` was restored from a backup onto this release, with the same token and ports. One old reader stayed connected.
It got 40 of 40 rows, unmarked and at a later position, that lacked a write which it had already read.

**Found by.** A tester of the operator's tools.

**Cause.** Such a reader's greeting names no cluster. Workers and relays always accepted that, so that its reads could go on after an upgrade.

**Fix.** They accept it only in a cluster that has no identity, which is one that `4293658` or an earlier release made. That also shuts out a newer client whose own cluster was too old to have a key.

**Test.** `test_a_reader_that_names_no_cluster_is_served_only_by_one_that_is_as_old` in `tests/cluster/test_upgrading.py`.

**Cost.** None. Two clusters that `4293658` itself made, with one token and at one address, still look alike to its readers, as they always did.
