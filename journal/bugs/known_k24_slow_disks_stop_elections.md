# When all log disks are slow, elections fail again and again (open)

**How it shows.** Every sync of all three log nodes takes 0.2 s more. Writes go on, up to 3.7 s apart. If the order stream's leader is then cut off for 10 s, they stop for 6 to 24 s, and on crowded cores once for 56 s. Nothing is lost.

**Found by.** [The check of the promises](elections_fail_after_large_packets_return.md), and again the tester of the clients' record.

**Cause.** By the source of nats-server 2.15.1, an election stores five things, one after another: the call's term, the candidate's term and vote, and the voter's term and vote.
Each takes two syncs, and the winner's first entry one more. With the wait of up to 0.8 s before a member stands, that is up to 3 s. Two things follow.

- We repeat a call after 1.2 s, then 1.8 and 2.7, whatever the disks' speed. Each has a newer term, and so ends the election that is under way.
- A candidate syncs four times before it asks for votes. That is longer than the 0.7 s over which members' starts are spread, so two equal voters always tie.

**Tried.** When the two quickest disks take over 50 ms to sync, each wait grows by some syncs, and the first call goes to only one of two equal voters. With quicker disks nothing changes.
We ran that with ten syncs beside 0.4.0, on three cores that were crowded during the last two cuts:

| | longest gap between writes at each of six cuts, in s | calls |
|---|---|---|
| 0.4.0 | 8.3, 7.8, 9.1, 23.7, 6.3, 56.3 | 412 |
| both changes | 7.9, 13.9, 5.2, 5.1, 5.5, 20.5 | 92 |
| both, earlier, on quieter cores | 5.2, 6.7, 8.3, 6.2, 3.4, 3.4 | 45 |
| only the longer waits, likewise | 5.5, 6.9, 7.0, 7.7, 7.6, 6.2 | 81 |

So it eases the bug, and does not end it. Ten was a miscount, from a later version's source, and thirteen would leave some slack.
In the gap of 13.9 s the order stream needed three calls. By the source, a member that has not applied all that is committed puts off standing by a second at a time, which may be why.

**Fix.** None yet. The change above has not been through all of the log's fault tests.

**Test.** Both tests of `tests/log/nats/test_slow_elections.py` are expected to fail. They show the two decisions, and not the time.
