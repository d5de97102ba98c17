# Very quick cuts could make the log's clock run fast

**How it showed.** Not on a running cluster. With the log in memory, a busy machine reached 831 cuts a second. From about 1,020 on, workers would take
[their own clocks for frozen](frozen_clock_leaves_rows_unmarked.md), and mark a healthy cluster's rows.

**Found by.** A tester of that fix, by reading.

**Cause.** Each cut adds at least a millisecond to the log's clock, and nothing kept cuts that far apart.

**Fix.** The sequencer proposes at most one cut in a millisecond.

**Test.** `test_the_logs_clock_does_not_run_fast_however_quickly_cuts_are_appended` in `tests/log/sequencer/test_leader.py`.

**Cost.** Where a cut is appended in under a millisecond, a write may wait for the rest of that.
