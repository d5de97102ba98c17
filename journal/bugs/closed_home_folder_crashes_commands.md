# Commands crashed if the home folder could not be entered

**How it showed.** After `sudo -E -u` or `su -m`, `status`, `up`, `down` and `compile` each ended in a `PermissionError`.

**Found by.** The tester of the engine.

**Cause.** Making the kernels' folder was allowed to fail, but asking whether it exists was not.

**Fix.** Either may fail. Kernels are then kept beside the code, or else compiled by each process.

**Test.** `test_a_home_that_cannot_be_entered_is_passed_over` in `tests/kernels/test_compiling.py`.

**Cost.** None.
