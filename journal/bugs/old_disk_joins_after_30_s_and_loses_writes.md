# An old disk joined after 30 s, and writes were lost

**How it showed.** One log node had missed 100 writes, a second came back with an old disk, and the
server of the third hung. After 30 s the two stale copies elected each other, and position 1 was
given out again.

**Found by.** The review of `4293658`.

**Cause.** The gate took 30 s without agreement between its peers to mean that one of them had lost
its disk, and started the server anyway.

**Fix.** There is no timer. A server's vote counts only for a log that reaches what both other disks
held after it asked: see [the gate](../votes-and-floors.md). `status` names the server that is waited
for, and what an operator can do.

**Test.** `test_an_old_disk_elects_nobody_while_the_server_that_has_everything_hangs` in
`tests/log/nats/test_wrong_disks.py`, and the seeded model in `tests/log/nats/test_rejoin.py`.

**Cost.** Requests for votes pass through two Python processes, so a server whose parent is paused
neither votes nor stands. Presences have new fields.
