# `rollout --graph` took a saved graph that lacked files

**How it showed.** `up` checks a saved graph or a backup against its list of files, and `rollout` did not. It noticed a missing file only through a vertex that had an old row.
Vertices that are new since the last training have the highest ids, and so fill the last files. Without those, they were served with zeros in place of their rows. It was never released.

**Found by.** A tester of rollouts, by reading.

**Fix.** `rollout` makes the same check, of the files of vertices alone, since it reads no edges. `--unchecked` skips it, as for `up`.

**Test.** `test_a_rollout_takes_a_saved_graph_only_with_all_its_vertices` in `tests/cluster/test_table_rollout.py`.
