# What a read token sees

**The problem.** A review of `7adf3aaf` found that the read token, which every application server holds, could fetch the model's weights and the partitioning key.
The proxy checked that a guest's request was a read of the registry, and not which keys it asked for. The weights are in the registry, as are the list of split
vertices, which holds the ids of the largest hubs, and the snapshots' manifests.

## The weights

| option | verdict |
|---|---|
| Deny the prefix `models.` | The next private key would be public until someone remembered the list. |
| Move the models to a stream of their own | It needs a migration, and leaves the other keys. |
| Encrypt the models under the admin token | A new token would have to rewrite them, and nothing stored depends on a token today. |
| **Allow only the keys that a client reads** | Chosen. A new key is private until it is listed. |

A client reads four things: the description, the replicas, the workers and the relays. The proxy now passes on a read or a subscription only if it names those keys.
Two forms of request that no client of ours sent had to go, since they name no key: a record by its number, and a scan without a pattern.
`test_the_models_weights_are_read_only_by_the_admin` tries each form, and shows that the admin gets the weights by it.

Whoever may write features and read embeddings can still fit a model to the answers. That is so of any model that is served.

## The partitioning key

The key exists so that someone who chooses ids cannot put them all on one worker ([the design](keyed-partitioning.md)). Hiding it from a token's holder cannot achieve that:

1. To overload one of W workers, it is enough to learn whether two ids share a worker. Trying ids until they do takes W tries for each, with or without the key.
2. A client that reads directly learns that by sending each id to its owner. It would still learn it if the workers told it the owners.
3. Suppose that every read went through a relay or a gateway, at the price of a hop and of CPU for each read. The promises still tell it: each row has its own position and its own
   mark of staleness, because a lagging partition may hold up only its own vertices. So whenever partitions are at different positions, one read sorts its ids by worker.

To close the third, all rows would have to carry one position, which the promises rule out. So no design keeps the assignment from a reader, and the key tells
nothing beyond the assignment: it is no credential, and is used for nothing else. A writer has no need of it either, since many updates to a single id already go to one worker.
The key stays readable, and `docs/security.md` says whom it guards against: outsiders who choose ids and hold no token.
