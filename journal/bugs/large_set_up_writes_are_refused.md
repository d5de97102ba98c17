# Three tests of the log could fail in their set-up

**How it showed.** With seven tests and a cluster on six cores, `test_the_files_show_what_the_server_says_...` failed once with `Overloaded`, before any fault.

**Found by.** A tester of the log.

**Cause.** It fills the log with 30 large batches at once, and two tests in `test_holes.py` do the same. A write that has queued for 5 s is refused, as documented, and they did not try again.

**Fix.** `History.fill` sends the same burst, and repeats what is refused. Every other write of those tests must still succeed at once.

**Test.** With that wait cut to 0.1 s by hand, the first test failed before the change, and passes now.

**Cost.** None.
