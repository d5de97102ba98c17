# The log at full rate

**The problem.** The large rig's 100 writers send 5,000 batches and 40 MB a second. The log has 3 cores and 4 GiB, the writers should need 1.5 cores, and the feed shares the dataflow's interpreter lock.

All figures are from `python -m graphtide_lab.micro.log_stream`, which commit `61a93650` has: one or two runs of 12 to 22 s, on 9 cores of a 32-core Zen 5 that others were loading. The same code varies by about 15%.
Each row includes those above it. The log's cores include its sequencers.

| | writers, cores | log | feed | log, GiB | acknowledged: p50, p99, ms |
|---|---|---|---|---|---|
| 0.2.0 | 3.1 to 3.4 | 2.6 | 0.25 | 3.9 | 118, 233 |
| the feed fetches, checks and holds a cut's batches together | 3.7 | 2.5 | 0.19 | 3.8 | 211, 799, probably with other work on the writers' cores |
| a hold of 90 ms, not 50; one timer for a record batch; the rig makes ten batches at a time; `GOMEMLIMIT=640MiB` | 2.2 to 2.3 | 2.4 | 0.14 | 2.6 | 106, 172 |
| the load collects garbage less often | 2.1 | 2.3 | 0.14 | 2.7 | 105, 178 |
| `GOGC=50` in place of the limit | 2.2 | 2.5 | 0.14 | 3.0 | 110, 191 |
| **`GOGC=40`**, and writers that wake together every 5 ms | 1.9 | 2.2 | 0.14 | 2.8 | 113, 176 |

The runs of the third row's changes by themselves were spoilt by other work on the same cores. In the first row the clients also kept calling a stopped worker, which was about 5% of their time.
With warm caches, the feed's check of one batch went from 16.5 to 3.5 µs, and making one from [140 or more](the-large-rig.md) to 50.

Waking together was not kept: the load would always be over 5 ms late, which is how a run is known to be spoilt.
`GOMEMLIMIT` was not kept either. A server whose live heap passed it would spend half its time collecting, and we do not know that heap with a thousand clients.

## What is left

- **The writers miss their 1.5 cores.** With warm caches, making, checking and encoding a batch take 90 µs, or 0.45 cores. In a run they take nearly twice that.
  The rest is asyncio and the protocol, in which no function has 4%. Three timers and two `shield`s for each write were our first guess, and we could not see their removal above the noise.
  The next step would be to store and commit a record batch in one task, and to check a batch in one native call.
- **The log's cost is now its bytes.** Two fifths fewer records saved about a tenth. The servers take 1.8 cores, over half of it in the kernel, since each byte is written and synced six times.
  Only [two unreplicated copies](log-cpu.md#now) would change that much.
- **The feed's** floor is three copies of each byte and a checksum. Joining the columns is a fifth of its time, and parsing the messages a ninth.
- **Through the proxies it does not fit 3 cores.** With a write token, while the whole machine was overloaded, p99 was 5 s and 256 writes of 60,000 were refused. With TLS and the admin token it was 343 ms then, and without TLS 256.
