# `up --graph` waited for the loaders of an unfinished `up`

**How it showed.** `up --loaders 2` was interrupted, and followed by `up --graph`. That waited out its timeout, and failed with "2 loaders never came".
Only deleting the folder helped.

**Found by.** A tester of the operator's tools.

**Cause.** An `up` that begins afresh keeps each earlier option that it is not given. So it had both, and the loaders won.

**Fix.** The two are one choice: giving either drops the earlier.

**Test.** `test_after_an_unfinished_up_a_graph_and_loaders_take_each_others_place` in `tests/cluster/test_commands.py`.

**Cost.** None.
