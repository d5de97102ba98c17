# Feast's first reads ignored their timeout

**How it showed.** While the cluster was away, two first reads with `timeout_s: 1` raised after 30 s and 60 s.

**Found by.** The review of `4293658`.

**Cause.** The store connected with no timeout, and held a lock meanwhile.

**Fix.** It connects in a thread of its own. A read waits for that within its timeout, and the attempt goes on for the next read.

**Test.** `test_the_first_reads_in_an_outage_keep_to_their_timeout`.
