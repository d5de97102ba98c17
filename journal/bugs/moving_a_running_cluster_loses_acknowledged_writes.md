# `up --moved` took a folder that was moved while its cluster ran

**Found by.** The tester of the operator's tools.

**How it showed.** `mv` to another disk copied the files while the cluster acknowledged writes, and then deleted them. `up --moved` took the result, which lacked those writes, and never served, since its log named a batch that no copy had. Nothing said why.

**Cause.** It only checked that the ports were free.

**Fix.** Files that were copied must have the mark that `down` leaves. A disk that was attached elsewhere needs none. Files of a crashed cluster look the same as those of a running one, so they need `--unchecked`.
Nothing can bring the writes back once `mv` has deleted all three logs: the refusal only names the cause.

**Test.** `test_files_that_were_moved_from_under_a_running_cluster_are_refused` in `tests/cluster/test_copies.py`.
