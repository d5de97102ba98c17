# On a slow log, `status` did not refuse an older release's cluster

**How it showed.** `test_an_older_cluster_is_refused_until_it_is_restarted_and_that_raises_its_formats` failed in one whole run of the suite: one of four calls did not raise `NotUpgraded`. The output does not say which.

**Found by.** The suite.

**Cause.** We found two by reading. `status` gave up after 1 s, and an older format is believed only after 13 reads. And the test lowered the format, and went on before all three copies had that.

**Fix.** `status` then asks the leader once. The test waits for the copies.

**Test.** The same one, which now also makes those reads slow.

**Cost.** Up to a second more for `status` of a log that has no description, or does not answer.
