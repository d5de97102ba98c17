# Failed logins, with no token, stopped the log (fixed, but for callers on the log node's own machine)

**How it showed.** For a minute, one loop sent wrong logins to each log server's own port, and another opened connections to its route port. Each
server reached its limit of 20,000 descriptors and grew by 1.5 GB, one was restarted, and writes timed out for most of that minute.
The same flood at the proxies' ports held no write for more than 0.7 s.

**Found by.** A tester of the tokens.

**Cause.** The server prints a line for each such caller, and keeps its descriptor until that is done. Its output is a pipe of one page, for each of which
the node took a turn of its event loop, and it logged every line. Callers came faster than that, and the server's own lines waited behind theirs.

**Fix.** During a burst the node reads on for 10 ms at a time, still in lockstep. It looks at only 100 lines about connections in a second, and says how many it left out.
Under the same flood no write failed, and the slowest took 1.6 s.

**Test.** The last two of `tests/log/nats/test_output.py`.

**Cost.** The node's loop may be held for 10 ms at a time while its server prints.

**Silent strangers.** A server keeps each for 2 s, and nothing bounds their number. So 10,000 new connections a second could still use up 20,000 descriptors.
Its `max_connections` does not tell nodes from strangers, or count routes.

**Tried, and undone.** With a limit of 2,000 descriptors and 1,500 silent connections a second, all three servers failed to open a file, and two were restarted.
So a seccomp filter had the kernel ask the node before each `accept4`, and the answer waited while the server was short of descriptors. Under that flood, at either port,
the servers kept 500 free, and the slowest write took 0.4 s. But it brought back the first bug. Under that one's flood, on three cores, it failed in both runs, in one with writes
that timed out after 15 s, where without the filter the slowest took 1.8 s. Probably accepting fell behind, so that a route which dropped had to wait among the strangers.
A server also accepted nobody while its parent hung. Filtering on the server's own socket would need `pidfd_getfd`, which a container's default profile denies.

**No setting is a safe default.** By the source of nats-server 2.15.1, it opens both ports itself, for TCP only, and accepts without any bound or list of addresses. It cannot be handed a socket that has a filter.
Shorter times for a login only raise the rate that a flood needs, and would shut out nodes on slow networks or cores.

**A forwarder was built, and rejected.** It is `a1cc28f2`, which is reachable and not in the tree. The server listened only on loopback, and its parent joined a caller to it once that had spoken.
It could not see a login inside TLS, so it counted a connection as unproven for 15 s, and bounded those. Silent floods did no harm, and [the standard rig held](../fixing-0.6.0.md#what-the-fixes-cost). But its tester found three faults, two of them in plain use:

- The proxy opens a connection for each client. With 1,024 descriptors, 220 idle readers locked out admins and restarted workers.
- Over 1,024 clients that connected at once dropped each other without end.
- Callers that sent one byte stopped writes for 5 to 11 s, where they otherwise wait 0.3 s.

**Second fix, in 0.8.0: a forwarder that reads the login.** The server listens only on loopback. Its parent has a `Listener` at each of the two public ports, ends any TLS there,
and compares the login's password with the admin token. Only then does it connect to the server. So nothing is guessed from a connection's age:

- A caller is a stranger until it has logged in, whatever it has sent, and is never dropped afterwards.
- The proxy, the store and the parent go straight to the server. Its loopback address is a hash of the node's host, with the same ports, so no message or setting names it.
- Admins beyond a quarter of the parent's descriptors stay with the proxy. Routes are not counted with them.
- A cluster on `127.0.0.1` dials the inner address too. Whoever can reach such a cluster can reach that address, so forwarding its traffic would protect nothing.

Three log nodes and the flood shared one core, with the log in memory and 1,024 descriptors each. For 10 s, 3,000 connections a second went to their six ports. Each figure is from one run.

| | before, plain | before, TLS | forwarded, plain | forwarded, TLS |
|---|---|---|---|---|
| slowest write among silent callers | 5.2 s | over 12 s | 0.02 s | 0.02 s |
| among callers that send one byte | 0.05 s | 6.4 s | 0.15 s | 0.15 s |
| restarts of servers | 4 | 9 | 0 | 0 |
| median small write to the registry, with no flood | 0.9 ms | 1.2 ms | 3.1 ms | 2.4 ms |
| CPU of the servers and their parents, for each MB written | 57 ms | 62 ms | 83 ms | 71 ms |

| also rejected | |
|---|---|
| Admins use only the proxy | The route port would remain, and guests' work would delay every worker. |
| `TCP_DEFER_ACCEPT` | One byte defeats it, and the server cannot be given the option. |
| Only the peers' addresses may reach the route port | Translated addresses would shut out a real peer. |
| No TLS between forwarder and server | While the server is down, another user could listen there and be shown the token. |

**Its tests.** `tests/log/nats/test_forwarder.py`, and `test_strangers_cannot_take_all_of_a_servers_descriptors` in `tests/node/proxy/test_hostile_guests.py`.

**Its cost.** The last two rows of the table, unless the cluster is on `127.0.0.1`. One thread of each log node copies all that workers and other servers exchange with its server. That has not been measured at the rated load.
A server whose parent hangs takes no callers from other machines.

**Still open.** A process on a log node's own machine can flood the inner ports, and that test's `inner` case is expected to fail. The server cannot listen on a Unix socket,
and a network namespace of its own needs rights that containers lack.

So a machine or pod of its own is now a stated requirement for each log node. The chart meets it, and a test keeps other containers and `hostNetwork` out of that pod. No program can enforce it on a machine.
Ray may still put a worker beside a log node, once other machines are full: our own nodes have the admin token anyway, and so has whoever can run tasks on Ray.
