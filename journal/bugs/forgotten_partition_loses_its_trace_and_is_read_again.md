# A partition that was forgotten while it was read lost its trace

**How it showed.** `writers forget` came between a batch's bookmark and its write. The name was then back, with a write and no bookmark, so it passed for a client's. The message advised `--erase`, which left no trace, and a new group read the topic again.

**Found by.** The tester of the clients and connectors.

**Cause.** The sequencer refused a client's batch under a name with a bookmark, and not a connector's batch under a name without one.

**Fix.** It refuses both. The connector then starts again from the group's offset, as after any other `forget`.

**Test.** `test_a_batch_whose_bookmark_was_forgotten_does_not_bring_its_name_back` in `tests/log/sequencer/test_leader.py`.

**Cost.** None that we know of.
