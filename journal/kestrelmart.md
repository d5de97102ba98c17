# Kestrelmart, once

## The question

Does one replica hold 1,000 shares on 125 workers of 8 cores? **No, and no lower load met every limit either.** The answers were right throughout.
[The records of the runs](runs/many-machines.md#kestrelmart) have the ten runs. This is what they taught us.

## Fitting it into 25 minutes

That was all that we could afford of 1,360 cores, and an idle second cost as much as a busy one.

| where the time would have gone | what we did | at full size |
|---|---|---|
| 50 to 80 s of checks between runs | [Check them all at the end](an-oracle-in-slices.md#checking-after-the-last-run), on the load machines alone. | Runs followed each other after 13 to 32 s. The checks took 343 s. |
| Loading, which took 190 s on 17 machines, with half the neighbours each | [Larger parts, and 16 indexes](loading-a-graph.md#one-partition-of-125) | 104 s |
| Load machines, idle while the graph loads | They were started later. | |
| Compiling kernels | Nothing. It takes a minute, and is over before the graph is loaded. | |

One partition of the 125, built on one machine, had told us that the graph would fit. We expected 18.5 GiB and 80% of the limit, and found 17.8 and 71%.

## Why the full rate is not kept up with

A window of 125 workers took 0.36 s, and 13 ms more for each MB that a worker sent in it ([the rows](../benchmarks/results/fleet-windows.csv)). Of those, the link explains 4. Among 17 workers it was 7 ms.
At 13 ms, the windows fill the time at 77 MB/s, and the full rate needs about 100. Under overload a worker sent 55, with 2.5 of its 8 cores busy.

The rest is waiting for whoever is slowest in that window. At the full rate the mean worker spent 1.48 s on a window, and waited for peers for 0.89. In ten slow windows that all 125 logged, someone waited
for less than 0.1 s in `route` and the median worker for 0.2 to 0.8, [as among 17](seventeen-machines.md#why-even-the-slowest-worker-waits-in-route). Nine different workers were the last to finish. Hosts took one core in eight from the mean worker.
A plain program beside the workers never saw its machine pause for 0.1 s. It did see 783 round trips of over 0.1 s in those 3 minutes, and 65 at a quarter of the rate.

So the lockstep is what fails, on machines like these. We have tried neither letting a slow worker fall behind, nor a second replica.

## Why lower loads missed

| miss | what we know |
|---|---|
| At a quarter of the rate, 1.3% of reads were stale. | Eight of the eleven spells came at an audit. [Three costs of it](chores-in-slices.md#at-kestrelmarts-size) have been cut since, but only measured on one machine. |
| Acknowledgements: a p99 of 235 to 394 ms | The median load machine had 189 to 371, so it was not the generator alone. The log's machines had under 3 cores busy, and lost 0.7 to 0.9 to their hosts in the long runs. We did not find the cause. |
| Reads: a p99 of 99 to 152 ms | In those runs the median load machine had 80 to 104. A ranking request waits for the slowest of about 100 workers, and the latest few of 42 load machines decide the p99 of all. |

## The celebrities

New features at one of them change the hidden rows of 25M followers, and each row goes to some 20 workers. On paper that is 4M rows for each worker and half as many again to carry, or over 2 s at the
price above. So changes 2 s apart queue up: the lag reached 9 s. With all five at once it reached 7.8 s.

## The lost machine

| seconds after it was destroyed | |
|---|---|
| 2 | The only spare takes over from a living worker, which had been called starved for 8 s. |
| 5 | That worker, now a spare, takes over from another. |
| 12 | That one takes the lost machine's assignment. |
| 49 | All three have restored their partitions, in 19 to 36 s. |
| 72 | They have replayed the log from its start, since two had no later snapshot yet. |
| 103 | Each has been sent its 60M mirrors, and they publish. |
| 107 | Reads are fresh. They had been stale for 4 s already when the machine was destroyed. |

**The two takeovers were a fault, which we have not fixed.** A starved worker is replaced if its peers are idle and the replica is stale, and a dead peer makes both true of everyone. In the next 14 s,
32 workers said that they were holding the replica up, some while doing no work at all. A worker should not blame itself while another is missing. [Probation](stragglers.md) did not stop the second takeover, since it spares a worker that is asking already, for the sake of a bad rack.
Here it cost some seconds, and a longer replay, since the three recovered side by side. But fetching, restoring and rebuilding alone took 65 s or more, so 60 is out of reach with one replica: 6 GB of mirrors must cross one machine's link.

## What we got wrong

- We expected a quarter to a half of the rate to hold, from the bytes that 17 workers had managed. A byte costs a window nearly twice as much among 125.
- We thought that fewer reads would cure the read p99. It was 152 and 116 ms with all of them, 121 with half, and 109 with a quarter. Only a tenth, with a shorter sleep and without the 8 latest load machines, gave 99.
- We had 12 writers share a client, to spare the log. The generator then sent writes 0.6 to 0.7 s late at p99, and we went back to 8. But it was as late with 8 at the full rate, so
  that may be the cost of refused writes instead.
- We expected a lost machine to take 80 to 100 s.
- `graphtide plan` had said 123 machines for the full rate. It priced cores and bytes, and had no term for waiting. It now says 1,929 of these, which means that more of them is not the way.
- We took 32 GiB of disk to be ample. After 15 minutes one store had no room for a snapshot, and the workers passed it over, as they should. Its upkeep had spent all that time
  sending third copies to other stores, at about 90 s each, and deleted old snapshots only between rounds of that. It now sweeps after each long copy, and skips what has become garbage meanwhile. That this was the cause is not shown.
