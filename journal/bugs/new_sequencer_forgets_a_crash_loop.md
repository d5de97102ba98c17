# A new sequencer forgot a crash loop

**Found by.** A developer, after one failure of the test of crash loops on crowded cores.

**How it showed.** After a failover, `status` named no crash loop and exited with 0, until the worker had restarted three more times. Meanwhile the graph could grow by the room that the workers last reported, and no more.

**Cause.** `Admission` counted restarts in memory, from the changes of membership that it saw during one term.

**Fix.** Nobody counts any more. A worker's record in the registry lists the replica's epochs at the last three changes of holder. Each cut has the epoch at which each replica last caught up.
A worker is in a crash loop if all three changes came since. So restarts count even if no sequencer was running, or if it saw several as one.
Catching up is now also noticed while the log is full. Before, a crash loop could not end then.

**The rare failure** of `test_a_crash_loop_is_named_and_stops_growth_but_not_removals` fits this cause. That test kills a worker exactly three times, over about 15 s, and a standby takes over after about half a second of silence.
One takeover in that time lost the count, and the warning never came. That run's logs are gone, so this is an inference. Another guess was wrong: with the stores paused, a restarted worker does not catch up from its own disk.

**Test.** That test now kills all sequencers before the third restart, and with 0.8.0 it then failed in the same way. `tests/log/sequencer/test_room.py` has the logic.

**Cost.** Log format 14. A cut is a few bytes longer for each replica. Restarts by `down` and `up` count too, if the worker never catches up in between.

**What is still forgotten.** The warning of five deaths in ten minutes, each after catching up, begins anew with each sequencer. It stops no write.

**Options.** Cuts could carry the counts. But they would grow with the workers, and miss a restart between two terms.

`status` also exits with 0 if no sequencer answers. It then reports that the cluster lacks "an active sequencer", or a leader of a stream. We kept that: scripts run `status --json` during faults, and only a crash loop is documented to fail it.
