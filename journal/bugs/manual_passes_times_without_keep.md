# The manual's way to remove listed edges was refused without `keep`

**How it showed.** `remove_edges(..., time=edges.time)`, as in docs/time.md, raised `InvalidInput` for a model without `keep`, though every time was NaT.

**Found by.** A tester.

**Cause.** The example did not say that it needs `keep`. The contract says that without `keep`, `time=` is refused, and makes no exception for NaT.

**Fix.** The manual and `EdgesResult` say to leave it out. The code is unchanged.

**Test.** `test_other_ops_ignore_a_time_and_a_model_without_keep_refuses_one` in `tests/protocol/test_times.py` already covers the refusal of `time=`.
