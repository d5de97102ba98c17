# A slow worker keeps its place

**The problem.** In the run of 467 workers (its journal is in `cb3d18e0`), spares took over from four workers that were only short of CPU. Two of those takeovers stopped the replica for 77 of a run's 180 s.
Each displaced worker then became a spare. A lost machine cost 56 s when one of those took its place, and 29 s with a sound spare. About ten of the 467 were slow, and [which ones changes by the minute](on-real-machines.md#250-workers).

| option | verdict |
|---|---|
| Spare only a lone large replica | It adds a rule and removes none. With four replicas each would have its slow machines, and all could be in a takeover at once. |
| Replace no living worker at all | It would remove about 1,000 more lines. But a machine that has hung, or whose network is broken, stops its replica for good, and the guarantees promise a takeover. Those verdicts also compare nothing that varies with the load. |
| **Replace broken machines, and only name slow ones** | Chosen. |

That removed the causes `stalling` and `overworked`, the comparison with other replicas, the spare's contest for CPU, the separate path for a worker too slow to hear answers, and Ray's spare for a worker that answers late.
**The price:** a lone replica with one starved worker stays stale until somebody stops that node. Before, a spare mended that in about 12 s.

We looked at other rules that a second replica might have made needless, and kept them. Each is what lets one replica hide another: taking turns at giving up the readers' view, giving a worker its reads back slowly, and going round a relay that is cut off.

## Timing machines

A machine times 8M random reads from 32 MiB, in CPU time, and scales that by what its host has stolen since boot. Among the applicants for new replicas the slowest are left out, and the next slowest all go to the last replica.
Those left out are the spares. So a spare that is 1.5 times slower than the median holder waits for the others, and so does a former straggler of a large replica. Either still takes a place that nobody else has, since a slow worker is better than none.
