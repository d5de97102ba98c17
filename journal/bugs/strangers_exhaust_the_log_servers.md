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

**Silent strangers.** A server keeps each for 2 s, and nothing bounds their number. So 10,000 new connections a second could still use up 20,000 descriptors.
Its `max_connections` does not tell nodes from strangers, or count routes.

**Tried, and undone.** With a limit of 2,000 descriptors and 1,500 silent connections a second, all three servers failed to open a file, and two were restarted.
So a seccomp filter had the kernel ask the node before each `accept4`, and the answer waited while the server was short of descriptors. Under that flood, at either port,
the servers kept 500 free, and the slowest write took 0.4 s. But it brought back the first bug. Under that one's flood, on three cores, it failed in both runs, in one with writes
that timed out after 15 s, where without the filter the slowest took 1.8 s. Probably accepting fell behind, so that a route which dropped had to wait among the strangers.
A server also accepted nobody while its parent hung. Filtering on the server's own socket would need `pidfd_getfd`, which a container's default profile denies.

**No setting is a safe default.** By the source of nats-server 2.15.1, it opens both ports itself, for TCP only, and accepts without any bound or list of addresses. It cannot be handed a socket that has a filter.
Shorter times for a login only raise the rate that a flood needs, and would shut out nodes on slow networks or cores.

**Second fix, in 0.7.0.** The server listens only on loopback, at two ports that the kernel chooses. Its parent has a `Listener` at each of the old ports, and a `Forwarder` joins a caller to the server
once it has spoken. So a silent stranger never reaches the server. Of those who speak, at most 1,024 at a port may be under 15 s old, by when the server has hung up on whoever did not log in.
The oldest of the host that has the most makes room. Fleets and the chart need no setting, and no message changes.

| rejected | |
|---|---|
| Letting only the peers' addresses reach the route port | Translated addresses, and machines with several, would shut out a real peer. |
| Having nodes prove their token to the forwarder | NATS dials its own routes, and cannot. |
| A process of its own, or the proxy's | The first costs memory. With the second, guests' work would delay the routes. |

**Test.** `test_strangers_cannot_take_all_of_a_servers_descriptors` in `tests/node/proxy/test_hostile_guests.py`, and `tests/node/test_forwarder.py`.

**Cost.** All of the log's traffic is copied once more, by one thread of the server's parent. We have not measured that at the rated load. A server whose parent hangs is cut off, as if the whole node were paused.
A NATS tool that waits to be greeted must go to the proxy's port.

**Still open.** A process on a log node's own machine, or in its pod, can find the inner ports and flood them. `test_a_process_on_its_machine_cannot_take_all_of_a_servers_descriptors` is expected to fail.
A flood that speaks also drops new, honest connections from its own address.
