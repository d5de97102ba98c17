# One interface to the log

**The problem.** At `7adf3aaf`, 52 files outside the log imported `log.nats`. The log's code lay in four folders. What rested on nats-server's internals (the bytes of a request for votes,
the layout of its files, the text of its output) was spread over `log/nats/` and `node/logserver/`, under a header which said that two modules knew of it. So nobody could tell what a new release of
nats-server might break, or what another store would have to provide. A review found this. It also tried etcd, which lost acknowledged keys to an old disk just as JetStream does, so JetStream stays.

Most of those files wanted one thing: the connection, as a type or to send a message.

| option | verdict |
|---|---|
| Re-export the used names from `log/__init__.py` | The imports look right, and nothing has changed. Every importer of any log module would also load them all. |
| An abstract `Log`, with a NATS class behind it | The registry, the feed and the writer are handed the same object, and use nearly all its methods. The abstraction would repeat each signature, for one implementation. |
| One object with a method for everything | The registry, the feed and the writer have nothing in common but the connection. |
| **A listed set of modules, with NATS private below them** | Chosen. |

**What moved.**

- The connection deals in links that fail, and not in NATS's protocol, so it became `log/connection.py`.
- `status`, the gateway, Ray's placer and `init` had opened the servers' system account and read Raft's state themselves. They now ask `log/stream_replicas.py`.
- The sequencer's process had appended to a stream and parsed announcements. It now calls `append_cut` and `watching_stored`.
- The proxy speaks NATS's protocol, so it moved into the log, and `node/proxy` only listens for it. Likewise `node/logserver` now only starts `log/server.py`.
- Everything that rests on internals is in `log/nats/server/`, whose header lists each dependence. Two modules outside that import it.
- Three helpers that were never the log's went to `protocol`: waiting for an event, a budget of bytes, and signed datagrams.

The list of public modules is the header of `log/__init__.py`, and `tests/test_layers.py` reads it from there, so the two cannot drift apart.

**What it does not do.** It does not make NATS easy to replace. The log's own modules still use JetStream's streams and three of its documented headers, and the subjects of messages are still
dotted names. Tests, the fuzzer and the benchmarks of the log itself import `log.nats`, since that is what they test.
