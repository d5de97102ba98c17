# Export did not combine its trials, and overlooked refusals on a GPU

**How it showed.** A model that doubled or rounded its rows `if x.is_cuda and len(x) > 1000` was exported. So was one that divided by the number of vertices only on a GPU,
or used another thread only on a large graph.

**Found by.** A tester of the models.

**Cause.** The trials for a GPU, for threads and for pieces took only the way through the model that a small graph takes. On a GPU, any refusal but one for rounding was
taken for something that this machine lacks.

**Fix.** They are made on every way through the branches on sizes. What cannot be followed on a GPU must give the same rows in the trial, and not use a size.

**Test.** The cases of `test_a_decision_that_no_trial_crosses_is_refused` that ask `is_cuda` or `len(x) > HUB` before they split, round or start a thread.

**Cost.** Up to four more calls of the model for each way.

**Since then,** [the gate](../one-path-in-eval-mode.md) has replaced the trials of other paths and most stand-ins. It refuses the code that they sampled, and the tests of what they served are gone.
