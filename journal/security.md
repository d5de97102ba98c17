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
own. `tests/log/nats/test_accounts.py` makes this attack on each internal subject.

Accounts were not enough either: guests now [talk to a proxy](nats-server-flaws.md).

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

**A whole cluster** (`graphtide-lab bench steady --shares 4 --seconds 30 [--tls]`), four pairs of runs, on cores
of their own but with a disk that busy neighbours shared:

| | plain | TLS |
|---|---|---|
| acknowledgement p50, ms | 7, 6, 6, 11 | 56, 10, 40, 43 |
| acknowledgement p99, ms | 22, 14, 17, 80 | **575**, 79, 82, 85 |
| read p99, ms | 9.1, 8.7, 11.0, 9.2 | 9.6, 10.3, 11.0, 10.4 |
| workers' cores | 1.97, 1.93, 1.94, 2.04 | 1.94, 2.01, 1.90, 2.09 |
| log's cores | 1.04, 1.00, 0.97, 0.85 | 0.52, 0.79, 0.52, 0.59 |

The first TLS run did not hold, and we do not know why. The cost was not measured on separate machines.

**The 40 ms was not TLS.** Twice we took it for Nagle's algorithm, which is off on those sockets. The clue
was that the log's CPU is *lower* with TLS: writers were [holding their batches](log-cpu.md). We ran four
writers at 50 small batches a second each, with the log in memory, and in some runs paused its servers once
for 120 ms. These are medians in ms, of 8 s runs on a busy machine:

| | plain | TLS |
|---|---|---|
| holding switched off | 8.3, 4.4 | 13.6, 5.3 |
| as it was | **48**, 5.2 | **37**, 5.9 |
| as it was, with the pause | **51**, 5.1 | **48**, **47** |
| now (e6f61a5) | 4.2, 4.2, 5.0 | 4.8, 5.1, 4.9 |
| now, with the pause | 4.3, 5.0, 4.9 | 5.2, 9.4, 5.1 |

A hold began when writes overlapped and shared cuts. Held writes do both, so after one hiccup it never
ended. It now also needs 250 batches a second, or an append that took 10 ms in the last half second. We did
not simply drop it at light loads, because a slow disk needs it there too; nor try without it now and
then, which would hurt most where it is needed. At 400 batches a second nothing changed: p50 60-64 ms, and
0.96-1.06 cores, before and after (`benchmarks/log_alone.py --kilobytes 10`).

So a slow disk still means holding, with or without TLS. With ours shared by busy neighbours, the benchmark
above had a p50 of 66 and 64 ms before, and 43 and 63 ms after. That last run lost 3.9 of its 6 cores to
other programs, and did not hold.

Two chaos runs of 12 faults, changed by hand to use TLS and the write token, kept every promise.

## Changing tokens

Accepting the old and the new for a while would avoid a restart. But the admin token also signs datagrams,
opens the log's routes and is the TLS key, so each of those would need two. Nothing that a node stores depends
on it, so `rotate-tokens` stops everything, writes one file and starts again: 9 s for three small workers.
There was one trap. On Ray, the data folders were named after a hash of the token, so every node would have
come back empty. A cluster now keeps its first name.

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

`log_alone`, which made figures in this entry, [has been removed](one-lab.md#what-was-removed).
