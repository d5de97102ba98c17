# A bound on the sources' lag

**The problem.** One soft delete ended a connector. Ten seconds later reads lacked a committed row and bore no mark, and `status` was healthy. The connector's own metrics had died with it.

## Whose clock

| | what goes wrong |
|---|---|
| The commit time of the last applied record | It compares two machines' clocks, and grows while a healthy source is idle. |
| The connector reports a lag in seconds | The report's own delay is not counted, and a paused connector's report arrives as if it were new. |
| The log's clock, read before the source is asked | That clock stands still during a failover or an outage, which is just when the source gets ahead. |
| The same, and unknown after each takeover | True, but each failover would page, and a dead connector's lag would stop growing. |
| **A stamp with each log node's own clock** | Chosen. Whoever leads compares its clock with its own reading in the stamp. |

The sequencer hands out a stamp, the connector then asks its source where it ends, and returns the stamp once it has applied that much. No fault can make a stamp newer, so none needs detecting.
Stamps are in the cuts and the checkpoints. A reboot restarts the monotonic clock, and then that node's wall clock is used: it is the one place where a clock that was set back could make the bound too small.

A topic has a stamp for each partition, and one for "there were no others then". So a partition that nobody reads, or that the group has not yet noticed, counts too.
We ask for the high watermark and not the last stable offset, since committed records can wait behind an open transaction.

## Getting it to readers

Clients already ask the sequencer for its recent positions, every 1.5 s. The lag rides on that answer, every 0.5 s while a source is followed, and the client adds the answer's age. Workers, relays and the read protocol know nothing of it.
A read costs one comparison if no source is followed, and one new tuple if one is. A client that has never read asks only every 10 s, so its first read waits up to 0.25 s for a new answer.

## What is not known

A source that an earlier release followed, or that came with a backup, has no stamp. Its writer's last activity is no bound, since it may have lagged then. Infinity has no JSON, and does not grow.
So an unknown lag counts from 1970. A new source counts from when it is first followed, although its rows are older.

`sources forget` keeps the bookmark. Forgetting the writer too would make a paused project start over.

## Not done

Debezium's own lag behind its database is not seen. Its heartbeats carry the database's clock, which is no use here.
