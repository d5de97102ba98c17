# An outage kept a pace that was no limit

**Found by** the tester of the fixes to pacing. It was never released.

**How it showed.** The only worker was paused for 5 s under a light load, and again 1.5 s later. Of 160 writes in that second outage, at a tenth of the worker's capacity, 82 got `Overloaded`. 0.6.0 refused none.

**Cause.** Any stall starts pacing. Under a light load the pace is the least, 1 MB/s, and windows raise it once more is written. An outage now kept the pace for 10 s, and has no windows.

**Fix.** An outage ends pacing at once if the last window and the backlog that it left were under 0.6 s of the pace, and writes have not been stopped since.
The pacer's gain would not tell this, since the rate that it uses still includes the stall. A first try, by the window's duration, failed one of two runs on crowded cores.

**Test.** `test_an_outage_ends_a_pace_that_the_workers_easily_kept` in `tests/log/sequencer/test_pacing.py`.

**Cost.** An outage that begins in a lull of an overload is not paced, as in 0.6.0.

**The limit.** The pace is still kept for 10 s if the worker fails again before its first such window, or if a new sequencer has seen none.
