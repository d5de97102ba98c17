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

## The run

**The script works from end to end, every checked row was right, and no run held.** The hosts were crowded, and we had not followed the advice to choose the log's machines.

The code was `f4b3dfc6`, with TLS and every default, on virtual AMD EPYCs behind a tunnel that uses their cores. The graph had 5.1M vertices and 102M edges, and was served within 90 s after the nodes started. It cost 48 core-hours.
These are all the runs, in order. After the second we replaced two log machines whose hosts took 1.65 of their 4 cores. Their successors lost 0.1 to 1.6, and the third then lost up to 1.7.

| | seconds | updates/s, ids/s | ack p50 / p99, ms | read p50 / p99, ms | lag p50 / max, s | stale, failed reads | cores outside the dataflow: mean, most |
|---|---|---|---|---|---|---|---|
| `steady` | 300 | 10,200, 283,000 | 131 / 586 | 36 / 194 | 0.8 / 4.7 | 6,913, 29 | 0.113, 0.168 |
| `flash-sale`, cut short | 32 | the same | 133 / 346 | 34 / 147 | 0.8 / 2.2 | 0, 0 | |
| `steady` | 120 | the same | 134 / 629 | 40 / 371 | 0.9 / 2.5 | 0, 121 | 0.112, 0.154 |
| `flash-sale` | 180 | the same | 150 / 604 | 36 / 367 | 0.9 / 2.5 | 0, 19 | 0.107, 0.158 |
| `steady`, at 2.4 times | 60 | 25,500, 678,000 | 149 / 2,482 | 59 / 831 | 1.2 / 8.2 | 67,608, 382 | 0.119, 0.166 |
| `steady`, with cuts 40 ms apart | 45 | as the first | 204 / 2,742 | 45 / 716 | 1.1 / 4.5 | 12,571, 466 | 0.101, 0.151 |
| two faults and a celebrity | 125 | as the first | 174 / 831 | 49 / 462 | 1.0 / 3.0 | 2,190, 261 | |

None of 44,045 checked rows was wrong. No stale row was unmarked, no position went backwards, and no write was refused.

| | |
|---|---|
| A worker's machine is destroyed | A spare had its place after 6 s, and was fresh after 19. |
| Another is cut off, 27 s later | 12 s and 25 s. No read was marked until both replicas were fresh again. The marks came 6 s later, with an acknowledgement of 1.5 s. |
| A celebrity gets new features | No read was marked. It had only 425,000 arcs, so it was no giant. |

## Where the time goes

One replica in the second `flash-sale`, in ms, as means over its 376 windows. One began every 488 ms. A machine has *finished* a phase after its own time in it, without its waits for peers.

| phase | half had finished | 90% | the last | the mean machine computed | sent and received | waited for a core | for peers |
|---|---|---|---|---|---|---|---|
| route | 7.9 | 17.3 | 55.1 | 4.7 | 0.8 | 6.7 | 84.7 |
| apply | 3.5 | 7.8 | 28.2 | 2.9 | 0 | 2.8 | 0 |
| layer 1 | 12.9 | 24.9 | 67.7 | 8.7 | 0.8 | 8.4 | 63.1 |
| layer 2 | 39.4 | 66.3 | 120 | 23.3 | 3.0 | 20.7 | 78.2 |
| publishing and chores | | | | 3.7 | 0 | 2.8 | 0 |
| **the whole window** | **72** | **129** | **242** | **43** | **4.6** | **42** | **226** |

The limit for this code is the 48 ms that a machine computes and sends. A window took 315, which is 6.6 times that. The wait in `route` includes the peers' rests.
**The last were last because their hosts took the core:** that was 55 to 92% of the tail, by replica. Waiting for their own core was 8 to 38%, and saving at most 6%. More work was never over 1%.
The machine that was last most often in the first run had been timed among the fastest, and ten minutes later another had its place.

## Why it missed

- **We put the stale reads down to the log.** Single replicas were often stale, and the others hid them. In the worst spells we looked at, acknowledgements stalled too, or all workers were slow to answer. Once the sequencer moved twice in 6 s. Four replicas share one log, so that is now the weak point.
- **Each message to or from a log server passes through a forwarder in Python,** whose process took 0.3 to 0.6 of a core, as much as the server did. That doubles the wake-ups that a host can delay. The 128 log readers of the large run will load it twice as much. We did not try to do without it.
- **The reads' p99 is that of the robbed load machines,** which run the relays too. In `flash-sale` the seven whose reads left within 10 ms had p99s of 73 to 81 ms. The other five had 92 to 581.
- **Every failed read was refused as overloaded,** though a worker had only 4,200 ids a second, and mostly on the most robbed load machines. We infer that their relays were starved. A client now tries one counterpart before it refuses, which has been tested only with fakes.

## What we got wrong

Acknowledgements were four times our prediction, and reads three to six. The cores outside the dataflow and the times of recovery were as predicted.
Timing the machines did little. Its correlation with a worker's own time was 0.46, and with its CPU time 0.24. The replica with the slowest machines took 131 ms of its own for a window, and the other three 82 to 90. So it finds the worst quarter, and does not rank the rest.
Cuts 40 ms apart saved a log reader 0.01 of a core. That run had the worst hosts, so it says nothing about latency.

## On one quiet machine

`graphtide-lab bench-fleet rehearse --scale 0.2 --seconds 42`, at `304d6940` on 32 cores of an EPYC, after the run above: two replicas of ten workers, TLS and 12 teams. One worker ran for 33 ms in every 100 for 14 s, and was then lost.
It is one run. Two more were ended by our own time limit before they reported, and **the run of ten minutes has not been made.** Nor did we run the code from before the repairs, so no repair's own gain is known.

| | required | measured |
|---|---|---|
| stale or failed reads | none | none |
| acknowledgements' p99 | 180 ms | 171 |
| reads' p99 | 70 ms | 53 |
| a worker's cores outside its dataflow | 0.1 | **0.118 to 0.134** |

In a profile of a smaller rehearsal, following the log was the largest part of that last figure. All ten workers read it here, and 32 of 240 would. The next thing to try is to fetch several cuts' records at once while the dataflow rests.

## The recipe for 1,000 nodes

**Run it only on quiet hosts.** Start the log's and the load's machines first, and look at what is stolen from them.

1. **Build once,** into a folder that every machine gets at the same path: a venv with `pip install -c constraints.txt '.[server]' ./lab`, a copy of `lab/fleet.sh`, and a token from `graphtide token --tls`. That is 700 MB.
   Set `XDG_CACHE_HOME=FOLDER/cache NUMBA_CPU_NAME=znver3 NUMBA_CPU_FEATURES=+avx2,+fma`, and run `graphtide compile`. With the same three on every machine, that one cache serves Zen 3 and later.
2. **Machines.** 969 of one core for `WORKER_HOSTS`. Six of 8 cores for the log, and 25 of 8 for the load.
3. **Choose.** Steal shows only under many short wake-ups: our replacements lost a quarter of their busy time while idle, and up to 1.3 times as much as they were busy under load. So run the small rehearsal on each of the 31, and read the eighth figure of `/proc/stat` before and after.
   Keep the three least robbed as `LOG_HOSTS`, and the best 24 or 12 as `LOAD_HOSTS`. Give up if a log machine loses over a twentieth. To change one later, replace it, run `fleet.sh start` there, and wait for `graphtide ready --role log`, which took 9 s.
4. **Set** `WORKERS=240 REPLICAS=4 SHARES=240`, a new `SEED`, and the rest of [the script's header](../../lab/fleet.sh). With 12 load machines, `SHARES_PER_RELAY=5` makes 12 teams of four. Run `fleet.sh start` everywhere, and `fleet.sh load` in the background.
5. **On the load machines,** in one background shell, each with `--rate 150k --read-rate 4M`: `fleet.sh run steady steady --seconds 300`, and `run sale flash-sale --seconds 300`.
   Then `run faults steady --seconds 180 --celebrity-at 160`. Its clock starts about 11 s after the command. Destroy a worker of replica 1 at 20 s, and cut off one of replica 2 at 50 s. `graphtide status` names them.
6. **Step up:** `run steps steady --rate 360k --read-rate 9.6M --step 0.6 --step 0.8 --step 1`.
7. **Copy the results of the workers and the log,** and release those machines. Then run `fleet.sh check`, which took 2 minutes here. Copy the first load machine's results by themselves, since they are 1.3 MB a run here and grow with the workers. Its `state/*.windows.npz` have every window of every worker: 0.75 kB a second for each.
8. `graphtide-lab bench-fleet report */meter */NAME` prints the verdict and the table above.

We did not use steps 3 and 6 as written, nor more than one relay on a machine.
