# On starved cores, a failed election can stop writes for more than 4 s (open)

**How it showed.** We silently dropped the established connections of the order stream's leader. With three clusters on three cores, writes stopped for 5.5 and 6.0 s
in 2 of 11 faults, and with more clusters once for 7.0 s. With at most one other cluster there, they stopped for at most 1.9 s in 21 faults.

**Found by.** Two testers of the log.

**Cause.** The first election that was called gave no leader. Two members with equal logs both stand within 0.8 s, and the slower they are, the likelier each votes for itself.
We recorded votes only in the later runs: none of the calls in those 21 faults ended so, and 23 of 68 did on the most crowded cores. The old leader is back before the next call.
The nodes then disagree for a moment on who is present, which starts the wait of 1.2 s again, and the old leader's longer log wins, slowly.

**Fix.** None yet. By the logs, keeping the time of the next call would have saved 1.4 s, which leaves both gaps above 4 s. Asking only one of two equal members to stand
would end the ties. It has not been tried, and would make every ordinary election slower, since now the quicker of two stands.

**Test.** `test_a_node_that_returns_does_not_put_off_the_repeat_of_a_failed_election` in `tests/log/nats/test_quorum.py` is expected to fail. It shows the second wait, but not the tie.
