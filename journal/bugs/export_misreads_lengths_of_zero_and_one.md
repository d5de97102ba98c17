# Export missed more lengths of 0 or 1, and refused a `repeat` for a single vertex

**How it showed.** Models that divided by the length of `pad(torch.ones(len(x) // 1000), (0, 1))`, of a `view` of such a constant, or of
`x.unfold(0, 1, 1000)`, were served. At 3,000 vertices they were over 100,000 times the tolerance off. And `row.repeat(len(x), 1)` was
refused if the example had one vertex, or one edge, of that type. `4293658` exported that.

**Found by.** A tester of the models, in attacking [the earlier fix](export_misses_lengths_of_one.md).

**Cause.** A length of 0 or 1 leaves no trace in a sum or a product. And after a `repeat` by 1, the width was taken to grow too.

**Fix.** Where such a length of a constant vanishes, and after `unfold`, every length may grow. After a `repeat`, only the repeated ones do.

**Test.** In `tests/pyg/test_decisions.py`: those three cases of `test_a_decision_that_no_trial_crosses_is_refused`, and
`test_a_row_may_be_repeated_for_a_type_with_one_vertex`.

**Cost.** None measured. These are still trials and no proof.
