# After every node is killed and one disk goes bad, writes can take over 10 s to resume (open)

**How it showed.** On four busy cores, writes resumed 10.2 to 11.5 s after `up` began, where the check allows 10. Nothing was lost.
[Run alone](../checks/PROMISES.md#the-missed-times-measured-again), 3 of 8 such faults took 10.1 to 10.5 s, and one of those was at `3266c08`. Of four more, one took 11.8 s.

**Found by.** The independent check.

**Cause.** The processes take 3.2 to 4.9 s to start, the first election is called 2 s later, and a sequencer is active after 1.4 to 3.5 s more.
In the slow cases whose logs we read, that election gave some groups no leader, and was called again 1.2 s later. We recorded no votes. Probably a member with an old log stood first:
`losing_log` keeps such a member from standing only if there are two voters.

**Fix.** None yet. Doing the same for three voters has not been tried. It would change every election that follows a slow node's handover too.

**Test.** `test_of_three_voters_one_with_an_old_log_is_kept_from_standing` in `tests/log/nats/test_quorum.py` is expected to fail. It shows that gap, and not the time.
