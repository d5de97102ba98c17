# Finding the worker that holds up its replica

## The problem

On 14 machines, a worker with 300 ms of delay, or one that reached the log and no peer, left its replica stale while a
spare idled. It answered every heartbeat, so it was not dead. And `status` blamed partition 0, because workers go in
lockstep: all were stale, and it named the first.

The opposite mistake is worse. An overloaded replica has a slowest worker too, and a takeover cost 22 s at 250 workers
and 46 s at 931. [Replacing the 16 slowest of 250](on-real-machines.md#250-workers) only made others the slowest.

## Who decides

Only the last was built.

| way | verdict |
|---|---|
| Follow who waits for whom | In a grid most workers wait for a carrier, which waits for somebody else. And a cut has two ends that accuse each other. |
| Spares collect every worker's timings | That is the traffic that [we had removed](a-thousand-workers.md#spares), paid all the time. Timings also cannot tell a bad link from a busy peer. |
| Workers ping each other | More messages, and a busy event loop looks like a slow network. |
| **Each worker looks for a cause on its own machine, and then asks a few others** | The kernel already counts each connection's round trip and repeats, and the far kernel acknowledges however busy its process is. |

A bad link shows at both ends, so the machine to blame is the one with twice as many bad links as those at their far ends.
With fewer than three machines that is a tie, so the worker also connects to spares and to other replicas.

## When it is replaced

[Operations](../docs/operations.md#stragglers) has the rules. The thresholds are judgements, and were not fitted to anything.
The first draft replaced whoever stood out for 5 s. Reading it against the figures from real machines, we expected it to fail in three ways.
We reproduced none of them on machines, but each now has a test of the decision or a bound.

- **It would have flapped for ever.** At 250 workers the worst machine was 82% busy or kept waiting, and the median 45%.
  A displaced worker becomes an idle spare, passes its own test of CPU, and replaces the next slowest. Only the new holder
  of an assignment was on probation. Now the whole replica is, and a takeover for CPU needs peers that are mostly idle, or a second replica that keeps up.
- **Two sightings 5 s apart counted as 5 s of fault,** and two congested links of 62 as a bad machine. Now time without the
  fault counts against it, and half of the links must be bad.
- **In an overload all 1,000 would have asked the same five witnesses every second.** Now each has its own, and one that is
  not to blame waits ever longer, up to 10 s.

## What the runs found

**A delayed worker kept changing its log server.** A fetch was given 0.1 s, and each timeout moves the connection. So the worker
fetched almost nothing, and lost its witnesses' answers in the moves. It was named after 14.7 s. Every timeout now includes the shortest
round trip to any server, and questions are requests, whose answers survive a move. It is then named after 6 to 10 s.

**A lagging replica could stop writes that the other had room for,** since its whole backlog counted against its room in memory.
Its room is now ignored while another replica keeps up, as that of a dead replica is.

## Measured

`tests/node/worker/stragglers/scenario.py` gives each node a network namespace, and records clients under a light load. Single runs, on a busy machine.
Each cell is the seconds until `status` named the worker, and until its replica was fresh again with the fault still in place.

| fault | 4 workers, one replica, 6 cores | 2 workers, two replicas, 2 cores |
|---|---|---|
| cut off from its peers; with two replicas, one way only | 5.9, 9.9 | 10.9, 17.0 |
| 300 ms of delay each way; the spare is started once it is named | 6.1, 11.4 | 7.9, 17.5 |
| 20% of packets lost each way | 5.2, 17.7 | |
| 2% of the CPU | 6.6, 12.0 | 4.3, 12.1 |
| all workers have 2% of the CPU, for 15 s | no takeover | no takeover |

No other worker was named, and no promise was broken. With two replicas no read was marked, and writes stopped for at most 0.2 s.
With one, writers were held back for up to 3.2 s.

We ran one watch alone, with 2,000 members and 61 idle connections. It took 0.18% of a core while rows were fresh, and 0.55% while they
were stale. It sends nothing unless its replica lags by over 1 s. No run had more than five real workers.

## Left

- With one replica, a slower processor looks like a heavier partition. It is named, and not replaced.
- A straggler becomes a spare. It declines other stragglers' assignments, but may take a dead worker's, and then has to be found again.
- A worker whose only bad link is the one to the log was not named, until [a later fix](bugs/worker_far_from_the_log_is_never_replaced.md).
