# A sound replica went on withholding its rows after `verify` had passed

**How it showed.** We spoiled the features in the memory of one of two replicas, and both [withheld their rows](replicas_that_disagree_go_on_serving.md). We restarted
that one, and `verify` said that all was right. The other still gave no rows, so when the first was paused, reads failed.

**Found by.** A tester of that fix.

**Cause.** Only an audit of the very same stripe ended a dispute, and `verify` divides the vertices otherwise than the routine audits do. Those come back
to a stripe after 8 minutes of writes, or 85 across machines. From the code, a lagging third replica's digest for an earlier position could also end a later dispute.

**Fix.** A dispute also ends once every stripe of any one division has been upheld. Only audits at later positions count.

**Test.** The second of `tests/e2e/test_disagreement.py`, and `test_a_dispute_ends_only_when_later_audits_have_covered_its_stripe`.

**Cost.** None that we know of.
