# A restore accepted a token that the old cluster still had

**No fix** for a fleet that the restore cannot reach, or for two restores of one backup. That a restore gets a new token is [an assumption](../../docs/guarantees.md#what-is-assumed). The tokens of `up` and `rotate-tokens`, and of a fleet that answers, are refused.

**How it showed.** A cluster was backed up, and its tokens rotated. A fleet was restored with the newer token, and the old cluster acknowledged a write that was meant for it.

**Found by.** The review of 0.4.0. The tester of the operator's tools reproduced it.

**Cause.** `init` knew only the tokens that the backup lists.

**Fix.** A restore by `up` has always made its own token. Such a token now says so, by beginning with `admin-up-`, and `init` refuses it.

Only a fleet knows which token it has been given since its backup. So `backup.json` records the log's addresses, a proxy's greeting has its token's fingerprint, and a loader refuses to restore if it reads its own there.

- It does not log in, since an old address may be a stranger's by now. One old node is enough, even without a majority.
- A restore often reuses the old machines, perhaps under other names. So the greeting also has a random id, by which the loader knows its own log's nodes.

With two fleets of real nodes, the write was lost before the change. After it the restore is refused, with and without TLS, and the same nodes restore with a token of their own.

**Why the rest has no fix.** Take a restore with token T. In one history T is new. In the other, a fleet that no packet reaches has T too. The backup, the token, the clocks and every message are the same in both, and the first must succeed.

A fleet's nodes need their token before `init` can reach them, so the operator chooses it. Whether it is also in use on machines that `init` cannot reach makes no difference to anything that `init` sees,
and a restore cannot wait for machines that may be gone. Backups of 0.6.0 and earlier have no addresses, and none has those of another restore.

Nor can the old fleet refuse. A writer with the shared token and the old addresses sends the same bytes as one of the old fleet's own clients, whom it must serve.
So no check closes this while the token that the operator gives the nodes is also one that clients may use. That is the contract's third assumption.

| design | where it failed |
|---|---|
| A token names one backup, and `init` takes no other | Built, and run on two fleets. With that token given to both, the write was still lost. And it refused the documented restore, with a fresh token from `graphtide token`. |
| Clients' tokens end in the cluster's identity | Built for the Python client, and run on two fleets. At the old addresses such a token was refused, so this closes it. But only if the restored cluster refuses the nodes' own token, and so every client of a documented restore gets `Unauthorized`. No token could be handed out before `init` ends. |
| A token says whether it founds a cluster or replaces a token | Not built. Both documented procedures run a plain `graphtide token`, so one would break, and two restores could still share one. |

**Test.** `tests/cluster/test_restored_tokens.py`.

**Cost.** `init` cannot be pointed at a cluster that `up` made, where it had nothing to do. A fleet's restore takes 5 s longer if an old address is silent.
A backup names its log's addresses, and whoever reaches a log node learns a hash of its read token.
