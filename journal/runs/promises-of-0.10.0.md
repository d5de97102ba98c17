# The check of 0.10.0's promises

Somebody who wrote none of 0.10.0 listed what the brief, the contract and [the guarantees](../../docs/guarantees.md) promise, and wrote [a harness](../../checks/promises/README.md) that shares no code with the lab.
It starts a fleet with TLS, with a network namespace for each node, and records every call of seven or eight client processes while nodes fail.

## The promises, and how each is judged

| promise | rule | how |
|---|---|---|
| An acknowledged batch is saved | `saved` | Each batch adds one edge of its own, which nothing removes. The last backup must have it. |
| It is applied once, and a repeat gets the first position | `once` | That edge is there once. A tenth of the calls have a timeout that is too short, and 3% of saved batches are sent again. |
| A refused batch is not applied, by any attempt | `refused` | Its edge is absent, or it was saved only after the refusal. |
| Positions are unique, and follow real time | `ordered` | |
| Nothing is dropped or skipped | `same_graph` | The last backup has exactly the reference's edges, times and features. |
| A row is exact at its position, within 1e-5 | `exact` | From scratch in float64, for 5 to 12% of the rows of reads, and some of the feed's. |
| So is every row once the stream is quiet | `exact_at_the_end` | A dump against PyG in float64. |
| Positions never go back | `monotonic` | For each client and model: through `seen` tokens that change hands each second, HTTP and promotions. |
| `at_least` is met | `own_writes` | |
| A row is fresh within 2 s, or marked | `fresh_or_marked` | Against the acknowledgements of all clients. |
| Replicas have the same bits | `same_bits` | Any two rows of a vertex after the same batches. At the end each replica is read while the others are paused. |
| A name gives its model, and the default never goes back | `right_model` | |
| The feed never goes back, `through` is true, and a consumer ends with the live vertices | `feed_*` | |
| No crash, failed audit, wrong error, or repair of over 120 s | `nothing_else` | The nodes' logs, `status` and `verify`. |
| A healthy cluster marks nothing, even as giants change | `calm_is_fresh` | The 15 s before the first fault. |
| One lost worker fails and marks no read | `a_lost_copy_is_hidden` | Outside bursts. |
| One fault stops writes for under 4 s | `writes_go_on` | Outside bursts. |
| The feed looks at a named vertex within 2 s | `feed_is_prompt` | In the calm. |
| Calls keep their timeouts | `timeouts_hold` | With 2 s of slack. |

After a run that breaks no rule of safety, the judge spoils copies of the record in 23 ways, or 28 with the feed, and fails unless each is caught. Every rule has at least one.

The faults are kills, pauses, cuts both ways and one way, stops by SIGTERM, empty disks and old disks. They fall on workers, relays, the gateway, the order stream's leader and the active sequencer's node, or on one program: a sequencer, store, proxy, NATS server or worker.
Others part two log nodes, cut a worker from the log, maroon a log node with a replica and half of the clients, wipe all workers, or kill everything. About a third fall in a *burst*, which offers up to 1M updates and 1.2M ids a second.

## The run that counts

Commit ceeb6d8d, after the last change to the source. The three ran side by side on 6, 5 and 5 cores, clients included, while a soak used other cores and the same disk. Each exited with 0.

```sh
python -m checks.promises copies --seed 21 --seconds 600
python -m checks.promises shards --seed 22 --seconds 600 --updates 6000
python -m checks.promises giants --seed 23 --seconds 600
```

Each takes 16 to 20 minutes.

| | `copies` | `shards` | `giants` |
|---|---|---|---|
| steady updates and ids offered a second | 20,000 and 10,000 | 6,000 and 10,000 | 50,000 and 20,000 |
| faults, and bursts | 58, 17 | 59, 13 | 56, 15 |
| besides | 6 rollouts, 3 promoted and 3 retired | | 127 batches that name a giant |
| batches saved, and calls refused | 30,234, 3,520 | 22,775, 7,132 | 47,129, 1,596 |
| rows against float64, and at the end | 1,199,782, 53,613 | 488,590, 53,542 | 967,260, 1,253,750 |
| the largest error in a read | 9.8e-7 | 5.8e-8 | 1.8e-6 |
| rows judged for order and freshness | 10,063,178 | 8,828,612 | 18,244,690 |
| pairs of rows with the same bits | 2,793,328 | 1,659,423 | 3,859,003 |
| rows of the feed | 17,605,074 | | |
| **violations, of any rule** | **0** | **0** | **0** |
| planted faults caught | 28 of 28 | 23 of 23 | 23 of 23 |

The steady loads were chosen from the trials, and not by a search for the highest that holds. Bursts and repairs kept the cores full for much of the time: `shards` saved only about half of its steady updates, and refused the rest.

### What faults cost

These are the worst of the three runs, for the steady clients, from a fault's start until `status` was healthy. Most kinds came once in a run. A read's timeout is 5 s, and the slowest in the calm took 0.5 to 1 s. One `status` took about 4 s, which the repair includes.

| fault | no write saved, s | slowest read, s | reads marked, s | failed reads | repair, s |
|---|---|---|---|---|---|
| one worker | 0.3 | 1.2 | 0 | 0 | 25 |
| the same, in a burst | 0.3 | 3.2 | 3.5 | 57 | 23 |
| one log node, or one of its programs | 3.8 | 1.8 | 2 | 0 | 29 |
| the same, in a burst | 3.8 | 5.1 | 8.4 | 10 | 17 |
| the gateway | 0.2 | 0.9 | 0 | 0 | 5 |
| a relay or the gateway, in a burst | 0.3 | 2.9 | 1.9 | 55 | 12 |
| a burst alone | 0.6 | 3.4 | 11.8 | 0 | 27 |
| a log node and a worker, in a burst | 1.1 | 5.1 | 14.2 | 58 | 36 |
| marooned, with half of the clients | 1.1 | 5.1 | 15.8 | 153 | 35 |
| 210 s of overlapping faults | 4.2 | 5.1 | 19.3 | 105 | 12 |
| all workers wiped, in a burst | 27.3 | 5.3 | 0.6 | 1,312 | 44 |
| everything killed | 28.4 | 5.5 | 6.1 | 1,579 | 41 |

- The guarantees say that writes wait about a second when a log node is lost. Most such faults cost 0.5 to 1.4 s, but three cost 3.3 to 3.8 s: a paused NATS server, a leader that was cut off, and a muted node in a burst. That is under the rule's 4 s. The cause was not looked for.
- With all workers wiped in a burst, `copies` and `shards` refused every write for 23 and 27 s, mostly for want of room in memory, though the worker that was named had reported only 20 to 23% of its limit. The flood had used up the room that [a worker that is down](../../docs/memory.md#when-a-worker-is-down) leaves.

## An earlier run, beside the whole test suite

Commit 87d60484, with 5 or 6 cores for each configuration, which the tests shared. The machine's load was 150 to 250 on 32 cores, so the times say little.

| | `copies` | `shards` | `giants` |
|---|---|---|---|
| seed | 11 | 12 | 13 |
| steady updates and ids offered a second | 20,000 and 10,000 | 6,000 and 10,000 | 30,000 and 10,000 |
| faults, and bursts | 57, 15 | 51, 9 | 50, 9 |
| batches saved, and calls refused | 31,200, 3,953 | 16,895, 13,562 | 40,281, 2,039 |
| rows against float64, and at the end | 1,143,102, 53,605 | 492,010, 53,427 | 619,360, 1,253,748 |
| the largest error in a read | 9.2e-7 | 5.7e-8 | 1.7e-6 |
| rows judged for order and freshness | 9,585,808 | 8,532,062 | 11,474,790 |
| wrong answers and losses | 0 | 0 | 0 |
| exit status | 0 | **1** | 0 |

`shards` was not healthy 120 s after everything was killed, so its last three faults were left out. Both replicas had published after 60 s, but rows stayed stale: in a typical window, the second layer ran for 0.1 s and waited 1 to 2 s for a core.
It also marked 65, 33 and 7 reads in three losses of a worker. Neither recurred in the run that counts, which had another seed and no tests on its cores.

Four shorter trials on earlier commits, with 48 faults, found nothing in the product. One found a race in the harness, which asked for a model named `''` and was rightly refused. A fifth was stopped at a time limit, and not judged.

## Not covered

- A true loss of power, full or damaged disks, slow or lossy links, and wrong clocks. The lab has those.
- Split vertices, which a replica of three workers makes only beyond 16M edges, and snapshots on the workers' machines or in S3.
- `within`, types, attributes, embedding tables, `assuming`, `publish` and resizing.
- The graph has 50,000 active vertices and under a million edges, besides the giants' followers.
