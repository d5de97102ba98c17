# `clear_edges` made a vertex for each unknown id

**How it showed.** Batches that cleared edges between unknown ids took a worker far past its limit, and left it full.

**Found by.** The tester of the engine.

**Cause.** Three places each had their own list of the ops that add. The partition's left out only `REMOVE_EDGE`, while admission counted `CLEAR_EDGES` as free.

**Fix.** `protocol.updates.ADDITIONS` is the one list. Admission, a window's intake and the partition all go by it.

**Test.** `test_only_what_admission_counts_as_an_addition_makes_a_vertex` in `tests/graph/test_removals.py`, for every op.

**Cost.** None.

**Options and wrong guesses.** Pricing such removals would refuse them on a full worker, where they are the way to make room.
