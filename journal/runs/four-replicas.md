# A rehearsal for 1,000 nodes, with four replicas

## The question, written before the run

Does the script for four replicas of 240 one-core workers run from end to end on real machines, and does each worker's part of it meet the limits?
One machine cannot say what a tunnel, TLS and a crowded host add to a worker of one core, or whether timing a machine tells anything. Nor can it lose a machine.

The smallest cluster with every role has 17 workers in a replica, which is the fewest with the grid, the rarer saves and the split vertices. It has the large run's four replicas and 12 teams of relays.
Each worker has the large run's load: one share, 625 updates a second, and 4,200 ids. That is 72 machines of one core, three of 4 for the log, and 12 of 2 for the load.

**The prediction.**

| | |
|---|---|
| `steady` and `flash-sale` | No read is stale. The p99s are about 150 ms for acknowledgements and 60 for reads. |
| a worker's cores outside its dataflow | 0.10 to 0.14, since all 17 read the log. Of 240, only 32 do. |
| 2.4 times that load | It holds too. Among 240 each worker gets several times as many rows, so that says little about the large run. |
| a machine is destroyed, and another cut off | No read fails or is marked, and both replicas are fresh again within 30 s. |
| timing the machines | It explains under half of the differences between the workers' CPU times. |
