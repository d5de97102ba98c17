# A gateway on many cores

## The problem

Users of Go and Node got 2,000 small reads a second from a gateway, with a p99 of 100 ms, and 100 rows took 4 to 7 ms as JSON. The gateway filled its one core.
The goals were 1.5 ms for those rows, 10,000 small reads a second with a p99 of 10 ms, and 1M ids a second as Arrow on four cores.

`graphtide_lab.micro.gateway` repeats their table at width 64, and checks every answer. `json:1:32` means reads of one id as JSON, with 32 in flight.
All figures are from a virtual Zen 5 that other work shared, with Python 3.11. The same code's CPU time varied twofold with that work, so small gains could not be told apart.

## The limits

| | what cannot be avoided | so at best |
|---|---|---|
| 100 ids as JSON | 6,400 numbers, which take 0.12 to 0.19 ms to write and 0.13 to parse, and 0.3 ms for the read itself | 0.6 ms |
| one id | about 25 µs to send the answer, and the client's own share of a bundle. That is an estimate | 20,000 a second on a core |
| Arrow in bulk | 273 bytes an id, copied about eight times, and the client's 0.5 µs an id | 2M ids a second on a core |
| a write | a commit of the log, which took 6 to 10 ms | no gain for a lone write |

A client lets overlapping reads gather for 3 ms. By itself, that caps 32 callers at under 10,700 requests a second, on any number of cores.

## One process

| step | gain |
|---|---|
| llhttp for h11, no lingering, no tasks to watch for a hang-up until a read has taken 20 ms, and `gc.freeze` | Measured only together. `json:1:32` went from 490 µs of CPU to between 215 and 330, and its p99 from 110 ms to between 13 and 18. We take the old p99 for full collections, but did not prove it. |
| orjson writes the array, where msgspec wrote `tolist()` | 260 to 120 µs for 100 rows, and in another run 445 to 190 |
| glibc keeps up to 64 MB that was freed | `json:1000:1` from 11.5 ms of CPU to 6.0. It had 1,400 page faults. |
| A large JSON answer is joined once, and not three times | `json:10000:1` from 82 ms of CPU to 44 |
| Head and body are sent in one call | Sending was a quarter of the profile. On four cores `json:1:32` went from 7,800 to 10,500 a second, but on one core the same pair of runs fell, from 4,200 to 2,800. |
| Starlette's router without its middleware, a token checked once for a connection, no timer for a body that has arrived | About a fifth of the profile, and lost in the noise when timed |
| No `fill_null` without nulls, and no copy of a table whose columns are all wanted | 6 to 12% of the profile of `arrow:100` |

Wrong guesses, and what we left:

- **orjson gained nothing at first** for large answers. Page faults cost more than the digits did.
- **Smaller tables for zlib,** for the `seen` token, took 3.5 µs where the usual ones took 2.7.
- **Hiding pandas from PyArrow** by `sys.modules["pandas"] = None` makes it fail. It is imported before forking instead.
- **The shortest digits of a float32** take 70 KB and not 126, but as long to write. A caller who parses doubles would get other values than today.
- **Writing Arrow's messages ourselves** would spare about 0.2 ms of a small Arrow read, which goes into a dozen calls of PyArrow and the check of the request. We kept the library.
  So reads of 100 ids stay below 1M ids a second on four cores, and larger ones are far above it.

What remains is flat: no function of ours has 5% of a small read.

## The parser

We had [chosen h11](the-gateway.md) because Uvicorn's protocol for llhttp has no limit on headers. Reading it showed four more differences, which `gateway/connection.py` closes:

- It queues any number of pipelined requests. So it is fed 2 KB at a time, and nothing while a request waits.
- It tells only the newest request of a hang-up.
- It drops the body of a request that offers an upgrade, as Java's client does by default. That head is parsed again without the offer.
- It answers garbage with 400 at once, ahead of an earlier request. A write that was applied would have seemed refused.

## Several processes

Threads would share one interpreter lock, and nearly all of a small read is Python. Only the last of these was built.

| option | |
|---|---|
| Tell users to run more gateways | It needs a load balancer, even on one machine. |
| `SO_REUSEPORT` | Every bound is multiplied by the cores. Each scrape meets other counters, and each process asks the workers. A few connections are spread unevenly, and a second gateway on the same port gets no error. |
| That, with each bound divided | Eight large bodies do not divide by 32, and a request would be refused while the gateway has room. |
| That, with counters in shared memory | Waiters must poll, and first come is no longer first served. |
| **A front that hands connections over** | There is one listener, one set of budgets and one monitor, all unchanged. A new connection and a large request each cost a few messages between processes. |

The front keeps a descriptor of each connection, so its listener drops strangers and stalled readers as before. Whatever a fork wants of it is a context manager that the fork holds,
and all processes end if one does, so no room can leak. With one core the same objects are called directly, and nothing is forked.

A process that hangs gets no new connections once it has left one untaken for 0.1 s. `/healthz` waits for every process, so a prober restarts such a gateway. `/metrics` waits for 1 s, and then uses that process's last counts.

## Positions

With one client, no caller of a gateway ever saw a position fall, even without `seen`. `GET /v1/vertices/ID` cannot carry one at all, and a pool of connections would now reach several clients.

| option | |
|---|---|
| Promise order only with `seen` | Programs that work today would go backwards now and then. |
| Send all reads through one client | That process is the limit again. |
| Ask the front at each read | Two more messages for each. |
| **Each process publishes its minimum positions in shared memory** | A read compares two short strings of bytes, and copies only after a change. |

## The result

The old gateway and the new one on four cores ran by turns, for a second in each case, at a high priority under a load average of 47. The last turn was cut short.

| | old | new | goal |
|---|---|---|---|
| `json:100:1`, p50 in ms | 3.4, 3.4, 3.6 | 2.8, 2.2, 2.8 | 1.5: **missed** |
| `json:1:32`, requests a second | 1,770, 1,820, 1,680 | 10,990, 8,600, 10,100 | 10,000: in two of three |
| its p99 in ms | 111, 109, 130 | 7.2, 11.3, 7.9 | 10: in two of three |
| `arrow:10000:16`, ids a second | 1.5M, 1.3M, 1.3M | 4.3M, 3.4M | 1M: met |
| `arrow:100:16`, ids a second | 87,000, 79,000, 84,000 | 415,000, 326,000 | **missed,** if reads so small count as bulk |

Under a load average of 23, one run of the new gateway gave 1.08 ms and 17,600 requests a second, and another a minute later 1.88 ms and 11,900. The old one then gave 1.66 ms and 1,980.
A lone request takes 0.7 to 1 ms of CPU, where one of many takes 0.2. We suppose that it finds the caches cold, and have not measured on an idle machine.

The black-box checker kept every rule with `--gateway-cores 3`, in one run in which the gateway and a worker were each killed and paused.

## What it costs

A worker asks for a pause of 8 to 25 ms once two remote clients are busy, and each process counts as one. So 32 callers of a large gateway on another machine would be capped at 4,000 requests a second or fewer,
where one process is not paused. We read that from `node/reads/pausing.py`, and did not measure it. Counting a gateway's processes as one client would mend it.

`up` keeps one core for the gateway, since its workers have the machine.
