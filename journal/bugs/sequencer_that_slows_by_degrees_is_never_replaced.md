# A sequencer whose stalls grew by degrees was never replaced

It was in no release: it came with [the fix for sequencers that deposed each other](sequencers_depose_each_other.md).

**Found by.** The tester of that fix.

**How it showed.** Only the active sequencer's process was paused, four times each for 0.3, 0.55, 1, 2, 4 and 8 s. Writes waited up to 16 s, though the log was quick. With 0.6.0 they waited 2.3 s.

**Cause.** A standby waited about three times as long as the recent gaps between cuts. Each gap that it had tolerated so made it tolerate a longer one, whoever had caused it.

**Fix.** Only a takeover can show that the log is slow, and not the sequencer. A gap in which the standby saw no takeover, and tried none, counts as at most 0.5 s, or as the longest that it already remembers.

**Test.** `test_a_sequencer_whose_own_stalls_grow_by_degrees_is_replaced_within_2_s`, in `tests/node/sequencer/test_takeovers.py`.

**Cost.** A log that slows by degrees has a needless takeover each time its gaps have about tripled.

**What remains.** For 100 cuts after the whole log was slow, a sequencer that hangs on a sound node is replaced late. One second after all syncs had taken 0.7 s, that stopped writes for 4.6 s.
