# Kafka's test of a zombie failed on a starved machine

**How it showed.** `test_kills_rebalances_a_zombie_and_an_outage_lose_and_double_nothing` failed once on overloaded cores. With its producer slowed, it failed where
it waits for the zombie to be overtaken.

**Found by.** A developer's run, and then a tester of the fixes for memory.

**Cause.** The test took it for granted that a connector with `--rate 300` falls behind. With a slow producer it does not, and is paused with nothing in hand.
It then rightly joins the group again without being refused.

**Fix.** Before the pause, each partition gets 3,000 removals of an edge that is not there. Nothing else in the test has changed.

**Test.** The same, which now passes with the slowed producer too.

**Cost.** A second or two.

## It failed again

That failure left no traceback. On crowded cores it then failed three times in three, always where the zombie's successors must catch up.

| cause | now |
|---|---|
| It raced them against the producer. On one core, that sent about 1,000 records a second and one successor applied 300, with over 25,000 waiting in one partition. | The producer rests until they have caught up. They have 60 s for that, as before. |
| A pause from outside can still find the zombie with no batch that it will send. This was found by reading. | It pauses itself, just before it moves a bookmark. |
| The outage could begin in the rebalance after the zombie's death, when a member may have no partitions, and so no lag to rise. This too was found by reading. | It waits for that rebalance to end. |

PostgreSQL's test of a zombie failed once on crowded cores: the zombie noticed its lost connection, and had no batch refused. It now pauses itself in the same way.
