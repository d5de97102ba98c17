# The second run on a large fleet

## The question, written before the run

[The first](a-thousand-nodes.md) held no load. Since then, [clients no longer go round their relays to a slow worker](../bugs/clients_go_round_to_a_slow_worker.md).
With that, and with more load machines, what is the highest load that holds on the largest fleet that we can have? Are a destroyed machine, one that is cut off, and a celebrity hidden?
One machine cannot say, since the misses came from the slowest of hundreds of hosts.

We ask for 1,000 machines, for four replicas of 240. If only 500 can be had, we run four replicas of 112, since two did not hide the crowded hosts.
Of 28 machines of 8 cores, the least robbed run the log, and 16 the load. The load begins at a sixth of the issue's, for each share, and steps up. If nothing holds, we load the same machines as eight replicas of half the size.

**The prediction,** for four replicas of 112.

| | |
|---|---|
| the load machines | They stay under 5 of 8 cores, and no run's reads have a p99 of over 1 s. |
| 11,200 updates and 300,000 ids a second | No read is stale or fails, and no write is refused. The reads' p99 is 90 to 120 ms, so one chance in three that it holds for five minutes. |
| 33,600 and 900,000 | Over 99.9% of reads are fresh. One chance in six that it holds. |
| 67,200 and 1.87M, the issue's load | Writes are refused and 2 to 5% of reads are stale, as before. |
| a machine is destroyed, and another cut off | No read fails. With three replicas left, a few are stale. Each replica is fresh again within 60 s. |
| a celebrity | One chance in two that no read is marked. |
| answers | Every checked row is right. |

**Nothing held on those, so the machines were loaded again.** Eight replicas would need 16 load machines, and only ten were then losing under a core each. So it became five replicas of 64, on the 328 least robbed machines.
Written while it loaded: the lowest step has no stale read, and one chance in two of a p99 under 100 ms. The faults mark no read.
