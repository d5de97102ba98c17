# A node discarded its copy 0.6 s after it had been called verified

**How it showed.** Seen once in 24 damaged disks, and then made to happen in a test.

**Found by.** The review of `4293658`.

**Cause.** A trim had removed the hole, so the copy was rightly called whole. The search for holes
then judged it by a sample from before the trim.

**Fix.** That search starts afresh when a copy is found whole.

**Test.** `test_a_hole_that_was_trimmed_away_does_not_condemn_a_copy_that_has_been_called_whole` in
`tests/log/nats/test_inspection.py`.
