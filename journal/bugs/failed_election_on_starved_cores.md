# On starved cores, a failed election can stop writes for more than 4 s (open, fixed in part)

**How it showed.** We silently dropped the established connections of the order stream's leader. With three clusters on three cores, writes stopped for 5.5 and 6.0 s
in 2 of 11 faults, and with more clusters once for 7.0 s. With at most one other cluster there, they stopped for at most 1.9 s in 21 faults.

**Found by.** Two testers of the log.

**Cause.** The first election that was called gave no leader. Two members with equal logs both stand within 0.8 s, and the slower they are, the likelier each votes for itself.
We recorded votes only in the later runs: none of the calls in those 21 faults ended so, and 23 of 68 did on the most crowded cores. The old leader is back before the next call.
The nodes then disagree for a moment on who is present, which starts the wait of 1.2 s again, and the old leader's longer log wins, slowly.

**Fix.** When the only two voters have equal logs and both stand in one term, the next call is made at once, and only the other node's server gets it. So it cannot be tied again.
An election that is not tied is as before.

We ran one cluster without the fix and one with it, side by side on three cores. Beside nine busy loops ties were rare, and the longest gaps were 2.9 and 2.8 s, in 12 and 13 faults.
So we held each request for votes back for 0.2 s, which tied an election in most faults. Without the fix, 4 of 19 faults stopped writes for 4.7 to 6.1 s. With it, the longest of 17 took 3.0 s.

**A second fix.** If the old leader was back before the tie was seen, the wait still started again. Keeping the time of the next call would have saved 0.4 to 1.4 s of gaps of nearly 6 s.
At first we left it, since a returning node would then also inherit the waits of up to 10 s that follow several failed calls. Now the time is kept while the nodes disagree, and
is capped at the first wait of 1.2 s. It is dropped as before if any node says that it leads, or if the caller hears nobody. We did not repeat the runs on starved cores.
The old leader's longer log must still win its election, and on such cores that is slow, so a gap of over 4 s remains possible there.

**A third fix.** [Called elections can no longer tie](known_k24_slow_disks_stop_elections.md). The wait before a repeat doubles, and allows for the age of the servers' reports, which grows on starved cores.
Voters that need 2 s used to be called at 0, 1.2 and 3 s, and had a leader at 5. They now have one at 3.2.

**Still open.** A call that has given no leader after 1.2 s is still repeated with a newer term, since a voter that is slow looks like one whose timer a late entry has reset. Voters that need 3 s have a leader at 6.6.
Waiting longer would slow every failover whose first call is lost. We have no new times for starved cores: our one attempt met an overloaded disk, and 0.6.0 and the new code both took almost no writes.

**Test.** `test_slow_voters_have_a_leader_within_4_s` in `tests/log/nats/test_quorum.py` passes for 2 s, and is expected to fail for 3. Its voters are a model. The earlier fixes have `test_after_a_tie_the_voters_are_called_at_once_and_only_once_to_different_terms` in `tests/log/nats/test_leadership.py`,
`test_a_node_that_returns_does_not_put_off_the_repeat_of_a_failed_election` and the test after it, in `tests/log/nats/test_quorum.py`.

**Cost.** None that we measured. Votes are counted as before.
