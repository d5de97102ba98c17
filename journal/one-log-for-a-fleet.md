# One log for four replicas of 240

## The question for a few machines, written before they were started

Do 969 workers join, and does the log then acknowledge promptly, behind a tunnel on real hosts?
On four shared cores, stand-ins for them had not joined after 100 s, but they took most of those cores themselves. So that cannot tell the log's limit from theirs.
Three log machines and five for the stand-ins and writers, of 8 cores each, can. We expect all to join within 30 s, and a p99 of about 200 ms. We expect the old forwarder to be full.

## The answer

**With the code of `d4c60629` the fleet would never have formed. With the changes below it formed in 12 s.**
The stand-ins are `lab/graphtide_lab/micro/crowded_log.py` at `f7915ce4`. They take assignments with the workers' own code, and then probe, follow the log, answer calls and report as workers do. Each has a second connection, as a store does.
Each column is one run with TLS, on the same virtual EPYCs, the new code first. They cost 7 core-hours.

| | before | after |
|---|---|---|
| 960 assignments are taken | not within 42 s | in 12 s |
| log nodes that were called unfit, for a "lossy network" or a "cut link" | each, every few seconds | none |
| terms of sequencers | 8 | 1 |
| 4,000 batches a second, from 30 clients | refused | acknowledged in 71 ms at the median, 145 at p99, and 387 at most |
| cores of each log node's parent, with its forwarders | 0.86 to 0.93, which is all that Python can use | 0.38 to 0.70, on three threads |
| cores of each server | 2.1 to 2.3 | 1.3 to 1.5 |

The 1,938 clients took about 35 s to log in, with the new code too, while the three proxies were full with handshakes. An admin shakes hands with the proxy first, to learn the server's port. We left that.

## What changed

We changed these together, so only the first has a gain of its own. The other figures are counts.

| | before | after |
|---|---|---|
| **The forwarder** copies in a kernel, with a thread for each port | 1.26 cores, for 27,500 reads and writes a second of the servers | 0.68 to 0.76, for 21,400. About 0.3 of each is the parents' other work. That is with 240 stand-ins, on four crowded cores |
| Spares share their calls | 8,640 a second from nine, and as many answers | 1,080 |
| Waiting for a load, a node looks ever less often | 10 times a second | once, after 25 s |
| A worker looks at the topology less often, the more there are | 1,920 times a second, in all | 240 |
| Log readers, and workers that ask the sequencer for read indexes | 128 of each | 64 |
| A small cut's record batches all go to one log reader | a request for each record batch | about one for each shard |
| Workers of a replica of over 64 watch only its members | 920,000 records at the start | 230,000 |
| Workers look for the plan at different times, and losers read only their replica's reservations | | |
| Stores list each other again at different times | 700,000 records within 5 s, after 16 minutes | over 8 minutes |

## Why there still is a forwarder

[It keeps strangers from using up the server's descriptors](bugs/strangers_exhaust_the_log_servers.md), and the server can neither be handed a socket nor bound its callers.

| considered | |
|---|---|
| Admins prove their token before TLS, and bytes are passed on unopened | Other servers dial the route port, and cannot. |
| A secret port for those who have logged in | A scan finds it. |
| Protocols in place of streams, in Python | It would still share the interpreter lock with the scrubber, and routes would still queue behind 2,000 admins. |
| **A kernel, on OpenSSL's own sessions** | Chosen. The login is still read in Python, one TLS record at a time. |

It costs a log node of a fleet Numba's second and 100 MB, at its first caller, and it needs `libssl` even without TLS, for its routes. A cluster on `127.0.0.1` loads neither.

## The rehearsal on one machine

`graphtide-lab bench-fleet rehearse --scale 0.2`, on 32 quiet cores of an EPYC. One worker is throttled for a third of the time, and then lost. There was time for only one run of each, and their lengths differ, so this shows no gain.

| | required | `d4c60629`, 42 s | `e70e8488`, 600 s |
|---|---|---|---|
| stale or failed reads, and wrong rows | none | none | none |
| acknowledgements' p99 | 180 ms | 122 | 91 |
| reads' p99 | 70 ms | 46 | 39 |
| a worker's cores outside its dataflow | 0.1 | **0.102 to 0.115** | **0.107 to 0.116** |
| workers with no audit or no snapshot | none | not judged | **1** |

**We guessed wrong about the upkeep.** Giving a small cut to one log reader did not lower it. In a profile of three workers on crowded cores, fetching was a tenth of the event loop's time.
The rest is spread over about 100 wake-ups a second: cuts, read indexes, the CPU meter and other timers. [Among 120 and 240](runs/a-thousand-nodes.md) the mean worker used 0.05 to 0.13.
We did not look into the last row. The lab leaves out the lost worker and its successor, which would explain it if that replica made all the saves.

## What we left

- **The sequencer still moves after 0.45 to 0.65 s of silence.** More patience would slow every real failover. Above, the needless moves came only with a full forwarder.
- **A starved relay still says that it is busy.** Its clients try a counterpart first. We have no better sign that tells it from an overloaded one, and it failed reads in the large run.
