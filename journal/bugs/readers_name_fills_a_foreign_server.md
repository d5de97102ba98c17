# A reader's name can fill the memory of a NATS server that someone else runs

**How it showed.** On a server with the accounts of `--nats-accounts`, a reader logged in with `%999999[1]s`, 330 times over, as its name, and published
one empty message. For those 3,778 bytes the server printed 314 MiB, and grew from 14 MiB to 1.1 GiB. A plain name of that length did nothing.

**Found by.** A tester of the tokens.

**Cause.** [Flaw 4](../nats-server-flaws.md) of nats-server: once a client has logged in, its name is a format string in each complaint about it, and a format may ask
for padding. Guests have no login on our own servers. On someone else's they have one, to hear where the proxies are.

**Fix.** Graphtide [no longer runs on such servers](../own-log-nodes-only.md), so no guest has a login on any server. Nothing less would do. No setting of an account helps. By the server's source, a payload that is too large is complained of in the same way whatever
is permitted, and a login that is refused learns nothing that we can set. So the only fix on our side takes the guests' logins away, and with them every reader and writer that has the
servers' URLs. An operator could do that: give each sequencer node a `--port`, give guests those addresses, and delete `graphtide-read` and
`graphtide-write` from the accounts.

**Also tried: an auth callout,** by which a process of ours judges each guest's login. On a real server it admitted an honest guest and refused the name, before
anything was printed. But the server takes it only as a setting of its own, not of an account, and has room for one. It then also sent us each failed login of
the operator's other users, with its password in the clear, although `allowed_accounts` named only the lobby. That is worse than the bug.

**Test.** `tests/log/nats/test_foreign_servers.py` shows that such servers are refused. The test that showed the bug is in that file at `7adf3aaf`.
