# Under writes, a relay's clients still got stale rows, and then none

**How it showed.** The cut of [the earlier bug](relay_gives_stale_rows_beside_a_fresh_replica.md), but with a writer. Four in five reads were stale,
and then reads timed out, though the clients could reach a fresh replica.

**Found by.** A tester of the connectors and clients.

**Cause.** The relay trusted a link until it had been silent through 2 s of reads in flight, which takes hundreds of short reads. And once a client had
read from the fresh replica, the relay's rows were too old for it, so it dropped them without looking at their marks.

**Fix.** A relay is sure of a stale row only if every replica has said within 2 s that it is stale. A client goes round it for any other stale row,
even one that is too old to take.

**Test.** `test_a_relay_does_not_take_a_silent_replica_for_a_stale_one` and `test_a_relay_whose_replica_is_left_behind_holds_up_no_read` in
`tests/client/test_relays.py`.

**Cost.** The first stale read of a partition that has been idle may also go to its workers.
