# After every node was killed and one disk went bad, writes could take over 10 s to resume

**How it showed.** On four busy cores, writes resumed 10.2 to 11.5 s after `up` began, where the check allows 10. Nothing was lost.
[Run alone](../runs/promise-checks.md#the-missed-times-measured-again), 3 of 8 such faults took 10.1 to 10.5 s, and one of those was at `3266c08`. Of four more, one took 11.8 s.

**Found by.** The independent check.

**Cause.** The processes take 3.2 to 4.9 s to start, and the first election is called 2 s later. All three members were then asked to stand, though after a restart
only the longest log can win. Each that stood in vain made that one begin its wait again, and the next call, 1.2 s later, could depose it just as it won.
`losing_log` kept such a member from standing only if there were two voters.

**Fix.** It now does so among three: for the shortest log, and for a restarted node that is behind one whose disk is not suspect.
We made the same eight faults by turns without and with the fix, on three cores, with one worker and a light load:

| | without | with |
|---|---|---|
| members that stood in vain, in each fault | 2 to 7 | 0 |
| faults that needed a second call | 3 | 0 |
| from the call until the slowest group's winner stood | 0.6 to 2.3 s | 0.6 to 0.8 s |
| until writes resumed | 7.2 to 9.7 s | 7.3 to 8.7 s |

Starting is no quicker, so busier cores can still take more than 10 s.

**Test.** The last two in `tests/log/nats/test_quorum.py`. They show who stands, and not the time.

**Cost.** None that we measured. Votes are counted as before.
