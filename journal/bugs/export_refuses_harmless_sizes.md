# Export refused harmless uses of a size

**How it showed.** Of 120 small models, about 40 that `4293658` served rightly were refused. They had `torch.ones(n).float()`,
`type(k) is int`, `torch.Size([n, 4])`, `"%d" % n`, a helper that asserts, or a softmax of a constant's rows.

**Found by.** A tester of the models, who ran them on both commits.

**Cause.** [Following sizes](export_misses_what_python_decides.md). The cast `float` was taken for Python's, the stand-in for
`int` was not what `type` gave, and few functions of constants were known to work on each row.

**Fix.** `type` and `torch.Size` have stand-ins too. A function of constants may be any that torch calls pointwise, or one that
works along another axis. Rounding a count gives a count, and a helper that is given a comparison may raise.

**Test.** `checks_with_helpers` and the five cases after it, of `test_what_is_the_same_at_every_size_and_on_every_device_is_served` in `tests/pyg/test_decisions.py`.

**Cost.** None. [Some are still refused](export_refuses_sizes_that_leave_torch.md).

**Since then,** [the gate](../one-path-in-eval-mode.md) has replaced the trials of other paths and most stand-ins. It refuses the code that they sampled, and the tests of what they served are gone.
