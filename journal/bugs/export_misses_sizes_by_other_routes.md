# Export missed sizes that Python learned by other routes

**How it showed.** A model that used `len(x.split(1000))` or `len(str(len(x)))` exported, and was 24,000 times the tolerance off
or more once the graph grew. So were those that numbered the pieces, caught an `IndexError`, asked for a constant's `nbytes`, or
compared a size with several bounds in a loop, or took the length of a slice, or a width, from one. Work in a thread that already ran went unseen.

**Found by.** The developer of [the first fix](export_misses_what_python_decides.md), and a tester of the models.

**Cause.** These gave plain numbers. All comparisons in one place were flipped together, and only new threads were watched.

**Fix.** The model is traced again with far larger numbers in its text, with many empty pieces in each `split`, and with each
question of a loop flipped alone. Each must give the same program. One more trace gives the graph's tensors a class that reports
any other thread's use of them. A count may shape rows only along the graph's own axis.

**Test.** Eighteen cases of `test_a_decision_that_no_trial_crosses_is_refused`, from `len(x.split(HUB))` on, in `tests/pyg/test_decisions.py`, and the test
after it.

**Cost.** Export traces at least once more. These are trials and no proof: code that is written to defeat them still can.

**Since then,** [the gate](../one-path-in-eval-mode.md) has replaced the trials of other paths and most stand-ins. It refuses the code that they sampled, and the tests of what they served are gone.
