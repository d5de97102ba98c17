# A machine that was frozen along with its clocks left old rows unmarked

**How it showed.** The documents admitted it. Some hypervisors stop a guest's clocks while it is paused. Its worker then took a read index
from before the pause for a recent one, for up to 2 s.

**Found by.** The review of `4293658`.

**Cause.** Freshness was judged on the worker's clock alone.

**Fix.** Every answer already carries that clock. A client or relay now compares it with its own, from one answer to the next and across
connections. If it has provably lost time, the worker's rows are marked until its clock has gone 2 s further.

**Test.** `tests/client/test_lost_time.py`.

**Cost.** A client that first hears of such a pause long afterwards marks fresh rows for 2 s, and so may one whose worker's machine has rebooted.

**Still open.** A client has nothing to compare if it first connects in those 2 s, or was frozen too. After a long silence it allows 2% of that
time for drift. To a frozen machine, a read just after the pause is exactly like one just before. So only asking a majority of the log
during every read would close this, and reads would then stop with the log, which is promised not to happen. The first case is an expected failure.
