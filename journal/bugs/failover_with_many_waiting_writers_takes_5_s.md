# With over eight waiting writers, a failover took 5 s

**How it showed.** Killing the sequencer stopped all writes for 4.6 to 5.1 s with 48 writers who wait for their answers,
and for about 1 s with 6.

**Found by.** The review of `4293658`.

**Cause.** A new sequencer has missed the announcements of the records in flight. Among many writers it held their
commits for 2 s, in case those were only queued, and counted on later records to show that they were not. Waiting
writers send none. They gave up on each commit before its answer came, and its repeat was held again. A lost
announcement did the same with no failover.

**Fix.** A commit is held for longer than 0.2 s only while its shard is announcing other records, which is what a queue
looks like. A shard that has been silent for 0.5 s, or for the whole term, has none.

**Test.** `test_a_crowd_does_not_wait_long_for_a_shard_that_announces_nothing`, in `tests/log/sequencer/test_leader.py`.

**Cost.** If a shard's announcements stall for over 0.5 s and then do arrive, the records in flight are stored a second
time.
