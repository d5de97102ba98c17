# Flaws in nats-server 2.15.1, and why guests no longer talk to it

The first part is written so that a maintainer can send it upstream. It has not been sent.

## A report for the NATS maintainers

Each was seen on a cluster of three servers with JetStream, from a client that may publish to one
subject. That subject is a service import from the account that holds the streams. `\r\n` ends each header line.

**1. A trace can be sent to any subject of another account.** Publish with these headers:

```
NATS/1.0
A
Nats-Request-Info: x
Nats-Trace-Dest: trace disabled
Nats-Trace-Dest: SUBJECT
```

The first server takes tracing for disabled (`initMsgTrace`), and so checks no permission for `SUBJECT`. The import
then deletes `Nats-Request-Info` (`processServiceImport`), which joins `A` to the next line and hides it. A
server that gets the message over a route publishes its trace to `SUBJECT`, in the exporting account. If a stream
listens there, it stores the trace. *Expected:* headers are parsed once, and the client's permissions apply.

**2. A header can be hidden from JetStream's check, and stop a stream for good.** Publish to a replicated stream:

```
NATS/1.0 Nats-Request-InfoNats-Request-Info
Nats-Request-Info: Nats-TTLNats-TTL
Nats-TTL: bad
```

`getHeaderKeyIndex` gives up at a name that occurs twice in a row, so the leader sees no TTL and proposes the
message. When it is applied, the first two lines are gone. Every replica fails with `critical write error: invalid per-message TTL`,
and again at each start. *Expected:* it is refused before it is proposed, and no client's message is a critical error.

**3. `Nats-Expected-Last-Msg-Id` is checked only when the entry is applied.** A value that does not match is a
critical write error on every replica, as in 2. It needs no disguise.

**4. A client's name is used as a format string in the log.** Connect with `"name": "%[1]s"`, and publish with a
`Nats-Trace-Dest` that is not a valid subject and holds bare `\n`. The complaint prints that value unquoted, so the client
writes whole lines of its own. With `%999999[1]s` many times over, 4 KB makes the server print 300 MB for each complaint.
*Expected:* the name is an argument, and never part of the format.

**5. A subscriber can be counted out twice.** This needs no import. Send `UNSUB` while the server closes that connection, as after a `KICK` or a
write error. `clearAccountSubs` leaves the subscription in `c.subs`, so `processUnsub` takes it off the account's count again. At 0 the routes are
sent `RS-`, and [the subscribers that remain](bugs/node_stops_hearing_other_servers.md) hear nothing from other servers. *Expected:* it counts once.

## What we did about them

Nobody has searched all of the server for more, so the design does not depend on which headers are harmful.

| option | |
|---|---|
| forbid some headers | The server cannot, and the list is not known. |
| guests in accounts with no imports, and a process of ours that relays between accounts | Guests still reach the server's parser and its output, and can subscribe to each other's inboxes. |
| **a proxy of ours on the log's port, and no login for guests on the server** | Chosen. |

The proxy speaks enough of the NATS protocol for our client, so URLs are as they were. It opens one link to the server
for each guest, and sends on it only what it has decoded and checked. It is a process of its own, so it takes no turn
from the heartbeats. Nodes and other admins would pay for it in vain, so they are told the server's own port and go there.

With someone else's servers, which [0.2.0 no longer uses](own-log-nodes-only.md), a guest has only their address. It may log in there, to an account that
imports and exports nothing, in which it can send nothing, and hears where the proxies are. So flaw 4 still
reaches those servers' output, which Graphtide does not read, and [can fill their memory](bugs/readers_name_fills_a_foreign_server.md).

**Floods.** We gave the three proxies five floods of 8 s each, with TLS and without, on five cores that the whole cluster shared: reads of a
7 MB record, commands that do nothing, connections, half-sent messages, and enquiries. An honest writer's slowest
write took 1.6 s, none failed, and no row was stale. A proxy grew to 0.5 GB, or 1 GB with TLS, and a server to 1.3 GB. That was once, by hand.
The first version gave each waiting question a task. Cancelling thousands of them at one semaphore kept a proxy busy for a minute.

**What is left.** Anyone who can reach a server's own ports can send it a login, which it parses and refuses.
Only nodes need those ports, so a firewall can close them to everyone else.
