# The log runs only on our own nodes

**The problem.** Up to `7adf3aaf` a fleet could use NATS servers that its operator already ran, with `graphtide node --role sequencer`
beside them. The first promise is that an acknowledged batch survives any one lost disk, and there it did not hold. A JetStream server that comes
back with an old or empty disk votes at once, and with one lagging peer it elects a leader that lacks acknowledged records
([measured on plain servers](old-and-damaged-disks.md)). Our log nodes prevent that from outside the server: they hold it at a gate, and carry and check its
votes. None of that can be done to a server that we do not start. `docs/deployment.md` said so in a table, and the README did not.

The mode had a second open bug: guests needed a login on those servers, to hear where the proxies were, and
[a login name could fill a server's memory](bugs/readers_name_fills_a_foreign_server.md).

| option | verdict |
|---|---|
| Keep it, with a warning | A note is no fix for a loss. |
| Detect a rolled-back log afterwards | We do, and then stop. The writes are still gone. |
| Acknowledge only when all three servers hold a record | JetStream has no such setting, and one lost server would stop all writes. |
| Have the operator run their servers under our supervisor | That is `--role log`. |
| **Remove the mode** | Chosen. |

**What went.** The role, `token --nats-accounts`, the lobby account and its referrals, the check that such servers sync, `tls://` URLs, and the branches for them
in `status`, the proxy, the sequencer and `init`. The code is at `7adf3aaf`. The suite's test of a fleet on S3 ran on such servers. It now runs on log nodes,
still with TLS, and still loses a server and a worker.

**The way out is a backup,** made with the old release. A migration in place would have to move streams between servers while trusting the disks that are the
problem. Each way into the old mode is refused with that advice: the role, the URL, and any NATS server that names a cluster other than our log nodes' `graphtide`.
The last is what a worker, a command or a client meets, since those had no option that belonged to the mode. An operator who called their own NATS cluster
`graphtide` gets only the first refusal. No sequencer can start there, so nothing is written.
