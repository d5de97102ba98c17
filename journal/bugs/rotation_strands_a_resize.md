# `rotate-tokens` left a resize hanging, and its replica joining

**How it showed.** The tokens were changed while a `resize` waited for its new workers. 40 s later it was still trying its old token, and its replica was
still joining. After `down` and `up`, which the documents call the same, it fails at once and the replica is withdrawn.

**Found by.** A tester of the operator's tools.

**Cause.** `rotate-tokens` stopped the nodes without leaving the mark that `down` leaves, and skipped the last step of `up`.

**Fix.** It does both.

**Test.** `test_rotating_the_tokens_ends_a_resize_as_down_and_up_do` in `tests/cluster/test_replacing.py`.

**Cost.** None.
