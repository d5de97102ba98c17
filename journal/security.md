# Tokens, TLS and fuzzing

## Three tokens from one

Every program already took one `token`. We wanted three roles, and then certificates, without threading
more settings through every socket. So the write token is a keyed hash of the admin token, and the read
token of that. A node checks any of them with no list, and a writer can read with no second secret.
The price is that one token cannot be revoked alone.

## Permissions were not enough

The plan was three NATS users in one account, each with a list of subjects that it may publish to. Before
building that, we tried to break it. A server checks the subject of a request, but not where the answer is
to go. A user that could only *read* the registry asked for a record, and named `order.cut` for the answer:

| the reader is | records in the order stream afterwards |
|---|---|
| in the streams' account, with permissions | 1 |
| in an account of its own, with that one subject imported | 0 |

A writer may store bookmarks in the registry, so it could have had any bytes appended anywhere: a forged
cut, or a forged member. Across accounts the server replaces the address of the answer with one of its
own. `tests/log/servers/test_accounts.py` makes this attack on each internal subject.

It costs a little. At 400 batches a second (`benchmarks/log_alone.py`, two runs each), the three servers
took 1.08-1.14 cores with the write token and 0.94-0.96 with the admin token. The p99 was 98-99 ms with both.

The same thought found that `--s3-option` could put an S3 secret into the registry, for every reader to
see. It is now refused.

## TLS

| option | |
|---|---|
| certificate files on each machine and client | Needs a way to hand them out, and a second setting for every socket. Not built. |
| pre-shared keys | Python 3.11's `ssl` and NATS have none. |
| **the authority's certificate inside the token, and its key derived from the admin token** | One secret as before, about 490 characters long. |

NATS checks the host name on its routes, so each log node signs itself a certificate when it starts, and
passes it in memory. Our own clients check only the authority.

The exchange polls raw sockets, and `SSLSocket` differs from them in three ways that we had to hide: it moves
one 16 KB record a call; it keeps bytes where `poll` cannot see them; and its `shutdown` turns TLS off
first, so that another thread could send a chunk in the clear.

**The exchange** (`benchmarks/exchange.py`, 8 workers, medians of three runs), CPU for each worker:

| round | Unix | TCP | TLS |
|---|---|---|---|
| 64 bytes to each of 7 peers | 0.09 ms | 0.12 ms | 0.17 ms |
| 147 MB sent and received, in 256 KB chunks | 75 ms | 116 ms | 243 ms |

**A whole cluster** (`graphtide bench steady --shares 4 --seconds 30 [--tls]`), four pairs of runs, on cores
of their own but with a disk that busy neighbours shared:

| | plain | TLS |
|---|---|---|
| acknowledgement p50, ms | 7, 6, 6, 11 | 56, 10, 40, 43 |
| acknowledgement p99, ms | 22, 14, 17, 80 | **575**, 79, 82, 85 |
| read p99, ms | 9.1, 8.7, 11.0, 9.2 | 9.6, 10.3, 11.0, 10.4 |
| workers' cores | 1.97, 1.93, 1.94, 2.04 | 1.94, 2.01, 1.90, 2.09 |
| log's cores | 1.04, 1.00, 0.97, 0.85 | 0.52, 0.79, 0.52, 0.59 |

The first TLS run did not hold, and we do not know why. We took the 40 ms for Nagle's algorithm, wrongly:
it is off on those sockets. The log's CPU is *lower* with TLS, which points to its busy mode, in which
writers hold their batches and send them in groups. A little more latency seems to tip it into that.
The cost was not measured on separate machines.

Two chaos runs of 12 faults, changed by hand to use TLS and the write token, kept every promise.

## Fuzzing

Random bytes stop at the first check, so the fuzzer mutates valid inputs, mostly keeping their length. It
follows what is accepted into the real kernels, compiled with bounds checks. We did not use a
coverage-guided fuzzer: the decoders are short, and it could not see into Numba or msgspec.

The first run had 5,000 inputs for each decoder. All that a stranger or a client can reach was sound. What
nodes send each other was not, because it had been written to trust them:

| decoder | found | now |
|---|---|---|
| a snapshot with a right checksum | **a kernel that never returned**; indexes went to kernels unchecked | `restoring.require_sound` |
| a peer's or a loader's records | values that no batch can hold were applied; features that did not match their records raised half way | `Routed.is_sound` |
| what a NATS server says | exceptions for malformed lines; no limit on a size | a strict pattern, and the link is ended |

Then a million for each of the 18, of which 1% to 36% were accepted. That found one more, twice: a lone
surrogate in a model's description raised `UnicodeEncodeError` and not `InvalidInput`. The run after that
fix was clean.
