# Export refused a sound model while another thread exported one

**How it showed.** Eight models with `view(len(x), -1)` or `torch.zeros(x.size(0), 8)` were exported by four threads. Five or six were refused, for reasons that were not true. `4293658` took them all.

**Found by.** A tester of export.

**Cause.** A trace named the functions to intercept before it took the lock. While another thread traced, those names meant that thread's wrappers, so the functions themselves were missed.

**Fix.** One lock is held for as long as a model is borrowed, which covers all its traces. It also covers turning `torch.compile` off, which is for the whole process too.

**Test.** `test_several_threads_may_translate_at_once` in `tests/pyg/test_decisions.py`.

**Cost.** A thread waits for the whole of another's translation, and not only for one call of its model.
