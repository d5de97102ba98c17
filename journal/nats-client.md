# Our own NATS client

The plan was `nats-py`. We use about 150 lines of `log/nats/client/link.py` instead, and should say why.

Reading its source against what the log needs, under faults:

- We must leave a paused server in 0.3 s. It holds one connection and finds out by pings. Its
  `close` waits for unsent bytes to drain, which to a paused server they never do.
- Its limits either make `publish` wait, or are off. We want a bound in bytes that ends the link.
- Its JetStream helpers do not fit: we use no consumers, since creating one needs the cluster's
  metadata leader, and a consumer can live on the node that has just failed. What is left is four
  JSON requests.

So we would have wrapped three of its connections and used only `PUB`, `SUB` and `PING`. That much of
the protocol is smaller than the wrapper. It is also cheaper, and the feed shares an interpreter with
the read server. CPU of the client for one direct get, on uvloop, two runs each on a busy machine:

| record | `nats-py` 2.17 | `Link` |
|---|---|---|
| 100 B | 184, 156 us | 92, 102 us |
| 180 KB | 392, 385 us | 203, 206 us |
| 4 MB | 6.2, 6.0 ms | 8.9, 3.5 ms |

What we give up: NATS's other ways to authenticate. At first also TLS, which [we added later](security.md#tls).

## What a server refuses

Our client dropped every `-ERR` line but the one about logging in, so a forbidden subject or an oversized message looked like
a timeout. Now a refusal that names a subject ends the requests on it, and any other becomes the reason why the link was lost.
Sizes are checked against the server's `max_payload` before sending, because the server's answer is to hang up on every request in flight.
Callers still retry, since another server may be configured differently. So the reason is also logged, and added to `OutcomeUnknown`.
