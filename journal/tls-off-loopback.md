# TLS off loopback

**The problem.** `graphtide token` made a token without TLS unless it was given `--tls`, and every node accepted it at any address. So a fleet that was started with the
defaults sent its admin token, and all its data, over the network in the clear, and nothing said so. A review of `7adf3aaf` found it.

| option | verdict |
|---|---|
| Warn | The token has been sent by the time anyone reads it. |
| Always encrypt | On loopback it only costs: [the exchange takes twice the CPU](security.md), and each `curl` needs the authority's certificate. Some operators have an encrypted network already. |
| Make `token` and `up` encrypt by default | Existing fleets would go on in the clear, and a script's `http://` URLs would stop working with no message that says why. |
| Record the consent in the token | One setting would do for all machines, but a fleet could stay as it is only by handing new tokens to every client. |
| **Refuse, unless given `--plaintext`** | Chosen. It covers old fleets and new, and the message names both ways on. |

The check is in the commands that make or run a cluster: `up`, `node`, `init` and `load`. It looks at the log's addresses and the command's own, before anything is sent.
A name other than `localhost` counts as a network address, since what it resolves to can change. Clients and the other commands have no such option. Their token says whether the
cluster encrypts, and one that does not can run off loopback only because its operator said so.

Nothing stored depends on the token, so an existing cluster gains TLS by changing it. `up` had no way to do that, and so `rotate-tokens` now takes `--tls`.

The lab's fault tests and checks run between network namespaces on one machine, and say `--plaintext`, so that each runs just as it did.
