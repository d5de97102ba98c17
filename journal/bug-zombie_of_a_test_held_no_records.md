# Kafka's test of a zombie failed on a starved machine

**How it showed.** `test_kills_rebalances_a_zombie_and_an_outage_lose_and_double_nothing` failed once on overloaded cores. With its producer slowed, it failed where
it waits for the zombie to be overtaken.

**Found by.** A developer's run, and then a tester of the fixes for memory.

**Cause.** The test took it for granted that a connector with `--rate 300` falls behind. With a slow producer it does not, and is paused with nothing in hand.
It then rightly joins the group again without being refused.

**Fix.** Before the pause, each partition gets 3,000 removals of an edge that is not there. Nothing else in the test has changed.

**Test.** The same, which now passes with the slowed producer too.

**Cost.** A second or two.
