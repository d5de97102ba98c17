# A restore accepted a token that the old cluster still had

**Fixed for the tokens of `up` and `rotate-tokens`. Open** for one that an operator gives to two fleets, and for those that 0.4.0 made.

**How it showed.** A cluster was backed up, and its tokens rotated. A fleet was restored with the newer token, and the old cluster acknowledged a write that was meant for it.

**Found by.** The review of 0.4.0. The tester of the operator's tools reproduced it.

**Cause.** `init` knew only the tokens that the backup lists.

**Fix.** A restore by `up` has always made its own token. Such a token now says so, by beginning with `admin-up-`, and `init` refuses it.

**Why the rest stays.** A fleet's nodes need their token before `init` can reach them, so the operator chooses it. Whether it is also in use on machines that `init` cannot reach makes no difference to anything that `init` sees.

Nor can the old fleet refuse. A writer with the shared token and the old addresses sends the same bytes as one of the old fleet's own clients, whom it must serve, and the restore may be unable to reach it.
So no check closes this while the token that the operator gives the nodes is also one that clients may use.

Two designs would narrow that, and are still to be tried. Both break every written procedure for restoring a fleet, and the chart's, which would be found out during a disaster.
- `graphtide token` could make a token for one backup, and `init` take no other. Two restores of that backup could still share it.
- Clients' tokens could depend on the cluster's identity, so that `init` prints them. That closes it. But the proxies, gateways and workers would have to learn the identity before they let anyone in, and the nodes' token could no longer be a client's.

**Test.** `tests/cluster/test_restored_tokens.py`, which has the expected failure too.

**Cost.** `init` cannot be pointed at a cluster that `up` made, where it had nothing to do.
