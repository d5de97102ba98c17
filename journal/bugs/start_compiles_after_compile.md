# `up --graph` compiled kernels after `graphtide compile`

**How it showed.** A start that loaded a graph added two kernels to a cache that `compile` had filled. It cost seconds, and no answer was wrong.

**Found by.** The tester of the models.

**Cause.** The warm-up, from which the list of kernels is recorded, never loaded a graph.

**Fix.** It loads one. The only kernels that the list now lacks are three that `replay` alone uses.

**Test.** `test_a_model_is_given_only_the_kernels_that_it_needs` in `tests/node/compiler/test_signatures.py`.

**Cost.** Every worker loads two more small kernels when it starts.
