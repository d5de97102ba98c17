# `plan` recommended a fleet that our own run shows to fall behind

**Found by.** The review of the documents, as contradiction C9.

**How it showed.** For 1.5M updates a second it gave four copies of 32 cores. By the same rule our copy with 22 cores would have held 1.3M, and it never caught up after a celebrity.

**Cause.** A whole copy was allowed 85% of its cores at any size. The prices put that run at 82%, and the run that did catch up at 49%.

**Fix.** A copy that is larger than those that the prices were fitted to is allowed half. The command also says when the rate is beyond any that was held. The new answer, six copies of 48 cores, has not been run either.

**Test.** `test_the_large_rig_fits_only_where_it_caught_up` in `tests/cluster/test_capacity.py`.
