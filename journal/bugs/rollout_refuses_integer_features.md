# `rollout` and `up` took an integer `x` for a trained table

**How it showed.** A model that only calls `x.float()` was exported again, from a later snapshot. It was refused as "trained with
other rows than the vertices have".

**Found by.** A tester of the models, who read [the fix for tables](rollout_takes_another_trainings_table.md).

**Cause.** Such an `x` is kept as a table, and its digest was that of the example's own features.

**Fix.** A table that is just `x` is recorded as that. What a model makes of `x`, as with `one_hot` or a choice of columns, keeps
its digest, since another model may make something else of it. There, `rollout --graph` is the way.

**Test.** `test_an_integer_x_that_is_only_cast_may_differ_between_examples` in `tests/pyg/test_conventions.py`.

**Cost.** None.
