# The gateway: HTTP, metrics and the status page

The parser and the single process have [since been replaced](a-gateway-on-many-cores.md).

## The framework

| | CPU to import, with msgspec | memory |
|---|---|---|
| **Starlette and uvicorn** | 0.14-0.21 s | 28 MB |
| aiohttp | 0.23 s | 36 MB |
| FastAPI and uvicorn | 0.33 s | 43 MB |

FastAPI's gift is an OpenAPI document made from the types. Our types are msgspec's, and are shared with
`ingest`, and bodies may be Arrow, so we would have worked around it. msgspec gives their JSON schemas,
and one table makes both the routes and the document. We use uvicorn's slower parser, h11, because we
found no limit in the other on the size of headers, which strangers can send.

Median times for one caller, on a busy machine (`benchmarks/gateway.py`). Arrow pays only in bulk:

| | 1 row | 200 | 10,000 |
|---|---|---|---|
| read, JSON / Arrow | 1.9 / 2.4 ms | 2.8 / 3.5 ms | 46 / 12 ms |
| write, JSON / Arrow | 11 / 9 ms | | 21 / 14 ms |

Schemathesis, with all its checks, found nothing in 6,450 cases under three seeds. It is told to
accept a 400 for input that fits the schema, which cannot say that a writer needs a sequence. The browser test did find a
bug that curl could not: Chromium ignores a `WWW-Authenticate` that offers two schemes, so nobody could
have signed in.

## Monotonic reads for many callers

One client serves all callers, so that their reads are bundled. The obvious way to honour a caller's `seen`
is for that client to adopt it. Then one made-up token with a huge position would stop every read on the
gateway for good. A client for each caller costs a connection to every worker. So each request checks its
rows against its own token, and reads again with `at_least` only if one falls short, as it may after a
change of gateway. A token has 64 ranges of ids at any size, and not one position, so that a lagging
partition does not hold up reads of the others.

## Arrow from callers

A few bytes of Arrow can stand for gigabytes: by compression, by dictionaries or by views. PyArrow has no
limit to set, and does not say whether a batch is compressed, so we read that one field of the
flatbuffer ourselves and refuse all three. 30,000 damaged bodies are each refused or valid.

## Metrics

The usual way is a port on every process. That would put an HTTP server, with credentials and TLS, on the
event loop that answers reads, and need a list of targets that changes whenever a spare takes over.
Workers already answer a request for their status over the log. So a gateway asks them, only while
somebody looks, and never for more than 250 answers a second.

That is a funnel, but a thin one, and what comes out of it does not grow: `/metrics` has the same series
at 1,000 workers as at 2. For made-up answers from 1,000 workers:

| | CPU of the gateway | size |
|---|---|---|
| decoding the answers | 9 ms | |
| `/metrics` | 9 ms | 4 KB |
| `/v1/status`, for the page | 11 ms | 258 KB |
| `/metrics/workers` | 121 ms | 1.4 MB |

Sums of the workers' counters would fall when one restarts, which Prometheus takes for a reset of the
whole sum. The gateway adds up differences instead.

**What looking costs.** Eight workers at 120,000 updates a second were watched and left alone by turns,
twelve times each for 3 s. Cores in use, with the standard error:

| | left alone | asked once a second |
|---|---|---|
| workers | 5.81 ± 0.07 | 5.84 ± 0.09 |
| log nodes | 1.08 ± 0.02 | 1.06 ± 0.02 |
| the gateway (88 MB) and its supervisor | 0.011 | 0.018 |

## The page

Plain JavaScript and SVG, with nothing to build or fetch. The browser keeps the history, so a closed page
costs nothing, and a new one starts empty. A table suits 8 workers and is useless for 1,000: beyond 16, each
worker is a square in a map, and the table keeps the eight that are in trouble or highest. That view has
been seen with 34 real workers, and with 1,000 made-up ones.
