# Export's stand-ins show, to the model and to other threads (partly open)

**How it showed.** While one thread exported, `x.type(torch.FloatTensor)` and `torch.jit.script` failed in another, in the module of the
model's class. A model that called `torch.finfo(float)` was refused. `4293658` had neither fault.

**Found by.** A tester of the models.

**Cause.** To [follow sizes](bug-export_refuses_sizes_that_leave_torch.md), some names in that module have stand-ins during a trace.

**Fix.** The stand-ins for `torch`, `np`, `math` and `json` give other threads the real functions and classes, and `finfo` gets the real `float`.

**Still open.** `int`, `float`, `list`, `range`, `min` and `type` are stand-ins there for every thread, until the trace ends. Calls, `isinstance` and
`type(x) is float` work. But `x.__class__ is float` is false, `type(x).__name__` differs, a subclass that is defined meanwhile makes plain
lists, and a pickle of `defaultdict(list)` names our class. A model that depends on one of the first three is refused.

**What was tried.** Nothing more: a module's names are the same for all threads, so the stand-ins would have to go, and
`range(len(x))` be refused again.

**Test.** In `tests/pyg/test_decisions.py`: `test_another_thread_has_the_real_torch_during_an_export` and
`test_a_model_may_ask_for_the_limits_of_pythons_float`. `test_another_thread_has_the_real_builtins_during_an_export` is expected to fail.

**Cost.** None.
