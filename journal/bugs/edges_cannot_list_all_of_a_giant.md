# `edges` cannot list all the edges of a giant (open)

**Found by.** The review of the promises, as L27.

**How it shows.** On a cluster, a vertex had 1.2M edges. `edges` with a limit of 2M raised `InvalidInput`, and asked for a limit of at most 1,157,049. No call gives the older copies, though the contract says "each stored copy".
No list is cut short in silence.

**Cause.** Each worker lists its part in one reply, of at most 32 MiB, and windows wait while it does.

**Fix.** None, and none was tried. Pages must all be of one position, or a copy could be listed twice or not at all. Workers keep only their newest graph, so one would have to hold the whole list for a client between its requests.

**Test.** `test_more_edges_are_listed_than_fit_in_one_reply`, in `tests/pyg/test_questions.py`, is expected to fail. It lowers the limit.
