# A leap of the only machine's clock

**The problem.** With all log nodes on one machine, nothing shows whether a jump of its clock is an error or a correction, or whether a stopped cluster slept for a month or woke to a wrong date.
Each guess lost edges in one of the two cases: [following a start ahead](bugs/known_k1_one_clock_expires_edges.md), and [ignoring a jump while running](bugs/corrected_clock_stays_wrong_and_drops_edges.md).

**The rule.** A *leap* is a jump of over a day, or of the shortest `within`. It holds the clock and refuses writes, until the operator runs `accept-clock` or it is undone. A smaller jump is followed.

| question | chosen | rejected |
|---|---|---|
| Where is the hold kept? | Nowhere. It is the distance from the last cut's time to the machine's, so restarts and failovers find it again, and it ends by itself once the clock is set right. | A flag in the log. A wrong clock that was put right would then need an operator for nothing. |
| Is a failover a leap, if `within` is 1 s? | No. Time that any running sequencer has counted by its monotonic clock is taken off, and so is the time of the first load. | The bare distance. Failovers take 0.5 s or more, so short windows would stop at each. |
| Is a long stop a leap? | Yes. No sequencer has counted it. | Keeping the count on disk within one boot. A stop would then hold or not, depending on a reboot. |
| Is a sleep of the machine one? | Only if it is over a day. The kernel learns its length from a wall clock, so the count is trusted no further. | |
| A leap back? | It holds too. If the earlier time is right, every new edge with its true time would be dropped as too old. Accepting it cannot move the clock, so cuts carry the lead that was accepted, which shrinks as the machine catches up. | Standing still in silence, as before. |
| A restore? | A backup that is a leap old, or a leap ahead of the machine, is loaded at its own clock, and held there. Accepting it expires the same edges that the load would have dropped. | Refusing the load. Accepting the time would then need a second word, in `up`. |

The answers to one question are up to 0.5 s apart, so a jump within 0.5 s of `within` counts as one of `within`. No jump of under a second is a leap.

**What a smaller jump does.** Ahead, edges expire early by its size, which is less than any `within`. If it is then undone, the clock stands still until the machine's has caught up.

**Small jumps add up.** At first each was judged by itself, and 100 jumps of 0.4 s moved the clock by 40 s under a `within` of 10 s. A plain sum would stop a cluster whose clock is stepped by a second each night.
So each sequencer keeps a sum that falls by 1% of the time that passes, and not at all while it holds the clock. Cuts count acceptances, so that standbys know when to begin again.
The sum is not stored: a restart of all three sequencers forgets it.

**Deleted.** The minute after which writes waited, taking the earlier of a count and a wall clock on one machine, and `down` and `up` as the way to accept a time.

**Found on the way.** Two log nodes on one machine and a third elsewhere also followed a start ahead, since each began its count from its own wall clock. A count now begins at the earliest time of any node.

**A wrong first design** let a held node take the highest count of the others. Their answers come later than its own, so the counts would have crept ahead at each agreement, and ended a short hold by themselves.

**Tests.** `tests/log/sequencer/test_timekeeping.py` drives the real leader through a failover at every cut. `tests/e2e/test_clock_leaps.py` moves the clock of real processes.
