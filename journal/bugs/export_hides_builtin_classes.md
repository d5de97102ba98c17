# Export's stand-ins showed, to the model and to other threads

**How it showed.** While one thread exported, `x.type(torch.FloatTensor)` and `torch.jit.script` failed in another, in the module of the
model's class. There `x.__class__ is float` was false, a subclass of `list` made plain lists, and a pickle of `defaultdict(list)` named our class.
A model that called `torch.finfo(float)` was refused. If `with torch.device(...)` was first used meanwhile, it never again applied to `torch.zeros`.
`4293658` had none of these faults.

**Found by.** Two testers of the models.

**Cause.** To [follow sizes](export_refuses_sizes_that_leave_torch.md), some names in that module had stand-ins during a trace, for every thread and every use.
Torch's factories are wrapped too, and torch knows them by their ids.

**Fix.** A builtin's stand-in is kept under a key that equals the name only where the tracing thread is about to call it. Every other lookup finds the real one.
The stand-ins for modules give other threads the real functions and classes. Torch's tables are filled before anything is wrapped, and TorchScript is told of the wrappers.

Removing the stand-ins, and judging a model by trials of several sizes, would let `len(range(0, len(x), 10**9))` through, which is a wrong answer.

**Test.** In `tests/pyg/test_decisions.py`: the three `test_another_thread_...`, `test_so_has_the_model_though_its_calls_of_them_are_followed` and
`test_a_model_may_ask_for_the_limits_of_pythons_float`.

**Cost.** After an export, CPython no longer specialises lookups of globals in the model's own module, so they are a little slower. A size that is given to
`int` or `float` under another name is refused.

**Since then,** [the gate](../one-path-in-eval-mode.md) has replaced the trials of other paths and most stand-ins. It refuses the code that they sampled, and the tests of what they served are gone.
