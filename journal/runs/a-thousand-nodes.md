# Four replicas of 240 workers, on 1,000 machines

## The question, written before the run

Do four replicas of 240 workers of one core hold 150,000 updates and 4M ids a second for ten minutes, with TLS and every default? Do they hide a lost machine, one that is cut off, and a celebrity? What is the highest load that holds?
Only so many real machines can say. A window waits for the slowest of 240 hosts, and a read is stale only if all four replicas are. [The rehearsal](four-replicas.md) had 17 in each, and [the stand-ins](../one-log-for-a-fleet.md) computed nothing.

**The prediction.**

| | |
|---|---|
| loading | Rows are fresh within 5 minutes after the nodes start. |
| windows | About 0.5 s, of which the mean machine computes a fifth. The median lag is 1.0 s. |
| `steady` and `flash-sale` | Single replicas are stale for 5% of the time. One chance in two that no read is marked. |
| their p99s | 200 ms for acknowledgements, and 110 for reads, where the limits are 250 and 100. One chance in four that all limits are met. |
| a machine is destroyed, and another cut off | Both replicas are fresh again within 60 s. Two chances in three that no read fails or is marked. |
| a celebrity of 6M arcs | The replicas that go first are stale for 2 s, and the others hide that. |
| 360,000 updates and 9.6M ids | All are saved, and over 99% of reads are fresh, but the reads' p99 is missed. |
| answers | Every checked row is right. |

**Only 500 machines could be had,** so before the workers were started the run became two replicas of 240, each with twice the reads. The two faults must then come one after the other.
We now give one chance in five that no read is marked in ten minutes, and one in ten that all limits are met. During a fault the other replica is alone, so we expect a few marked reads then.

**No load held on those, so the same machines were loaded again,** as four replicas of 120 with half the graph and half the load. The question: do four replicas hide the robbed hosts, where two did not?
Written while it loaded: over 99.5% of reads are fresh, both faults are hidden, and both p99s are missed.
