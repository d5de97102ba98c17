# Failed logins, with no token, stopped the log (fixed, with a limit)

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

**The limit.** A server keeps each silent stranger for 2 s, and nothing bounds their number. So 10,000 new connections a second can still use up 20,000 descriptors.
Its `max_connections` does not tell nodes from strangers, or count routes. A listener of ours in front would copy all of the log's traffic through Python.
Only nodes need those two ports, so `docs/deployment.md` requires that they be closed to others. `test_strangers_cannot_take_all_of_a_servers_descriptors` is expected to fail.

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

A next try should let the proxy reach the inner port directly, and never drop a connection that the server has accepted.
