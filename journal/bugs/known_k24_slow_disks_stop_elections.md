# When all log disks are slow, elections fail again and again

**How it shows.** Every sync of all three log nodes takes 0.2 s more. Writes go on, up to 3.7 s apart. If the order stream's leader is then cut off for 10 s, they stop for 6 to 24 s, and on crowded cores once for 56 s. Nothing is lost.

**Found by.** [The check of the promises](elections_fail_after_large_packets_return.md), and again the tester of the clients' record.

**Cause.** By the source of nats-server 2.15.1, an election stores five things, one after another: the call's term, the candidate's term and vote, and the voter's term and vote.
Each takes two syncs, and the winner's first entry one more. With the wait of up to 0.8 s before a member stands, that is up to 3 s. Two things follow.

- We repeat a call after 1.2 s, then 1.8 and 2.7, whatever the disks' speed. Each has a newer term, and so ends the election that is under way.
- A candidate syncs four times before it asks for votes. That is longer than the 0.7 s over which members' starts are spread, so two equal voters always tie.

**Tried first.** When the two quickest disks take over 50 ms to sync, each wait grows by some syncs, and the first call goes to only one of two equal voters. With quicker disks nothing changes.
We ran that with ten syncs beside 0.4.0, on three cores that were crowded during the last two cuts:

| | longest gap between writes at each of six cuts, in s | calls |
|---|---|---|
| 0.4.0 | 8.3, 7.8, 9.1, 23.7, 6.3, 56.3 | 412 |
| both changes | 7.9, 13.9, 5.2, 5.1, 5.5, 20.5 | 92 |
| both, earlier, on quieter cores | 5.2, 6.7, 8.3, 6.2, 3.4, 3.4 | 45 |
| only the longer waits, likewise | 5.5, 6.9, 7.0, 7.7, 7.6, 6.2 | 81 |

So it eases the bug, and does not end it. Ten was a miscount, from a later version's source, and thirteen would leave some slack.
In the gap of 13.9 s the order stream needed three calls. By the source, a member that has not applied all that is committed puts off standing by a second at a time, which may be why.

**Fix.** There were four causes, of which the last two showed only once the first two were gone.

1. *Ties.* Each voter now gets a call of its own. A favourite with the best log is moved to term *t*, and so stands in *t* + 1. The others are moved to *t* + 1, and a runner-up may stand in *t* + 2. So no two stand in one term.
   The rest vote for the favourite in advance, and on slow disks so does the runner-up at the first call. Their syncs then overlap the favourite's.
   That is safe: the answer goes nowhere, and the real request is still checked against the voter's log and both nodes' floors.
2. *Calls that end an election.* Where syncs take over 50 ms, each wait grows by eleven of them. Waits double, and count only up to when the servers' reports were asked for, since those are held up by the same syncs.
3. *Needless restarts.* A server whose reports took over 1 s four times was taken for stuck. On a machine whose syncs took about 0.5 s, one was restarted three times in a minute. A report is now given 25 slow syncs more.
4. *Needless refills.* A leader that was cut off went on storing its own node's retries. On its return it was emptied and refilled, since undoing those takes 2 s each. On slow disks that outlasted the pause before the next cut, which then stopped writes for 15 to 25 s.
   Its other groups stood meanwhile, and came back with terms that deposed the leaders. Now a node that has heard no peer for about a second, by UDP or through its server, ends that server's terms.
   It keeps its followers from standing by asking again for the vote that they have cast, which restarts their timers. That fails only in a group where it had voted for a loser.

**Measured.** An election now takes 1.3 to 1.9 s on such disks. In the script's four cuts the longest gap was 4.8 s, with 23 calls, where 0.6.0 had 6.8 to 25 s and 138 calls in five.
That run had two cores, and its folders in memory, with the same delay added to each sync. On the machine's own disk, which other work was overloading, the script's control failed twice, at 4.6 and 5.7 s.
It also reproduced once there, at 18.4 s, beside three other clusters on four cores, where writes were 6.6 s apart with no cut.
With quick disks, six cuts cost 1.0 to 1.4 s, and 0.9 to 2.1 s for 0.6.0 at the same time.

**What is left.** Each write takes 1.2 s on such disks, and one that meets a new sequencer is stored again. So with three slow disks a cut can still cost more than the 4 s that is promised for one bad node.

**Test.** `tests/log/nats/test_slow_elections.py` runs the real caller against a model of the voters. `test_a_real_server_that_is_left_alone_stops_leading_and_gains_no_more_terms` is in `test_deposed_leaders.py`.

**Cost.** A third call comes after 3.6 s, and not 3. If both other nodes pause for over a second, an election follows, where the leader used to carry on. On slow disks, a server that really is stuck is restarted later.
