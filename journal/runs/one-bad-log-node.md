# What one bad log node cost

These runs are of 0.1.0. [Guarantees](../../docs/guarantees.md) sums them up.

The longest time without an acknowledged write, in seconds, by what the node led. Each fault was made once, for 9 s, on seven
virtual machines of two to four cores at about 100,000 updates a second. **Bold** means that some reads were marked.

| fault | everything | the order stream | the sequencer | a shard and the registry |
|---|---|---|---|---|
| 300 ms of delay on what it sends | 1.2 | 1.2 | 1.1 | 0.1 |
| 20% of what it sends is lost | 0.2 | 0.2 | 0.6 | 0.2 |
| its disk does 20 operations a second | 1.5 | 1.1 | 0.1 | 0.1 |
| nothing that it sends arrives | 1.1 | **2.1** | 0.8 | 0.9 |
| nothing reaches it | 1.0 | 1.3 | 0.7 | 1.2 |
| 300 ms of delay for 55 s | 1.3 | | | |
| 600 ms of delay | **3.1** | | | |
| it is paused, or destroyed | 0.8, 0.9 | | | |

The two faults that marked reads did so for under 2 s. An election takes from 0.1 to 1.8 s by chance, so any fault that needs one can
pass 2 s. On one machine, 11 faults of 300 ms or 20% in either or both directions cost 0.2 to 2.2 s, and four of them marked a few reads.
[The journal](../a-slow-log-node.md) has those, and the figures from before.

With three logs and twelve busy loops on four cores, these were the faults of the order stream's leader:

| fault | faults | median, s | worst, s |
|---|---|---|---|
| 20% lost each way | 126 | 0.6 | 2.7 |
| nothing reaches it | 18 | 1.0 | 1.4 |
| 300 ms of delay one way | 36 | 1.2 | 2.2 |
| 300 ms each way | 72 | 2.3 | 3.9 |
