# What each release fixed

This is the changelog as it stood at `d4c60629`, during 0.10.0, before [the manual was rewritten](rewriting-the-manual.md). It is kept for its lists of fixes. Today's upgrade steps are in [the manual](../docs/upgrading.md).

## Formats

Each release opens the data of all those above it. Those that call themselves 0.1.0 can be told apart only by their commits.

| version | commit | log | between nodes | snapshots | cluster folder | reads |
|---|---|---|---|---|---|---|
| 0.1.0 | `86ecb11` | 1 | 2 | 3 | 1 | 2 |
| 0.1.0 | `ea0779a` | 2 | 5 | 3 | 1 | 2 |
| 0.1.0 | `4293658` | 4 | 7 | 5 | 3 | 3 |
| 0.1.0 | `32cb6ec` | 5 | 8 | 5 | 4 | 3 |
| 0.1.0 | `3266c08` | 6 | 9 | 5 | 5 | 3 |
| 0.1.0 | `7adf3aaf` | 7 | 10 | 5 | 6 | 3 |
| 0.2.0 | `8dc54b33` | 8 | 11 | 5 | 7 | 3 |
| 0.3.0 | `b777268c` | 9 | 12 | 6 | 8 | 3 |
| 0.4.0 | `cd57590f` | 10 | 13 | 7 | 9 | 4 |
| 0.6.0 | `161f4f5b` | 11 | 14 | 7 | 10 | 4 |
| 0.7.0 | `a28b2471` | 12 | 15 | 7 | 11 | 4 |
| 0.8.0 | `ec24e35a` | 13 | 16 | 7 | 12 | 4 |
| 0.9.0 | `61a93650` | 14 | 17 | 7 | 13 | 5 |
| 0.10.0 | | 15 | 18 | 8 | 14 | 6 |

In place of snapshot format 5, a graph with neither types nor attributes was written in format 4.

## Skipping releases

Go straight to the newest release, in [one outage](../docs/upgrading.md). First read the steps of every release that is later than yours, and its list of what may have been harmed. An upgrade does not mend harmed data.

From 0.4.0 or earlier, do this before you stop the old release:

- Let Debezium's connectors catch up, and keep their state's folders. Their mappings will need [a `[debezium]` section](../docs/kafka.md#what-the-mapping-must-state).
- With S3, write a batch, and wait until `status --json` shows every snapshot at its position. An old snapshot may have rotted unnoticed.
- See that each log disk has a quarter of the log's size to spare, up to 4 GiB.

## 0.10.0

You now declare what earlier releases guessed.

### Upgrading from 0.9.0

It needs an outage: see [Upgrades](../docs/upgrading.md). The data stays. Upgrade clients, gateways and connectors together with the cluster.

| change | what to do |
|---|---|
| Embeddings of wide models with means, of GCN and of attention change once in their last bits, within the tolerance. No digest of them is stored, and replicas compare theirs only within a release. | Compare an old dump or `replay` by the tolerance, and not bit for bit. |
| `ingest` no longer looks a file's edges up in the graph. Each row adds a copy. | Give `--set` if the graph may already have them. |
| `ingest` and `replay` take a last line without a line end only from a closed file of yours on a local disk. In a pipe, only a JSON line needs none. | End the line, or give `--finished`. |
| `ingest` no longer undoes a last line that grew after it was applied. It stops, and names the update. | Correct the graph, then give `--accept-grown-line`. |
| Undirected edges without an `op` are refused from a live stream, from a text file that may still grow, and before a pipe. With such a model, so is any live stream that does not begin with an edge that has an `op`. One line's `op` no longer speaks for the other JSON lines. | Give `--listed-once`, `--set` or, for a file, `--finished`. |
| A column of a file, a frame, a folder's name or a record of Arrow updates is refused unless it is [used or ignored](../docs/data.md#unused-columns). Files that were begun go on. | Paste the option that the refusal prints, or `--ignore '*'`. |
| `--ignore '*'` leaves out only the columns that are not used. | Ignore a column such as `kind` or `op` by its name. |
| An edge list without a header is refused below any title or comment but SNAP's. | Give `--no-header`, or `header = false` in `columns.toml`. |
| pandas' index of evenly spaced ids is read only from a live frame. | Call `reset_index()` before `to_parquet` or `pyarrow.table`. |
| A last row of totals is no longer looked for. | Remove it from the file. |
| An integer that chooses an `Embedding`'s row is a category, even if it differs at every vertex. `rollout --graph` refuses to replace a written row by another category's. | If it is a vertex's identity, export with `identity="node_id"`, or whatever it is called. |
| `rollout --graph` refuses an older model file that does not say what chooses its tables' rows. 0.9.0 cannot read a new file with a table, unless only a stored `x` chooses its rows. | Upgrade the cluster, then export the new model again. If a category chooses the rows and the refusal names the model that serves, export that again too and roll it out first. |
| After a rollout has replaced the tables, Python clients, `ingest` and reads with `assuming` must name the new ones to send their rows. Files of `save_graph` and `backup` name them by themselves. | Pass `tables=NAME` to `connect`, or `--tables NAME` to `ingest`. Export prints the name, and so does the refusal. |
| If a table has `padding_idx` and its category is not stored, `rollout --graph` takes zeros for that category, and refuses to replace them by another's row. So it does for any such table while a file of 0.9.0 serves. | Export the serving model again, and roll it out first. With `padding_idx`, add `--unchecked` if those vertices are only new. |
| `rollout --graph` gives no row to a vertex that has no features or edges in the cluster. | Add `--add-vertices` if the training has vertices that were never written. |
| A type of edge with a `rev_` partner is directed if the example has no edge of it, or only self loops. | A cluster that began with such an example refuses the new export. See the next table. |
| With `keep` and all log nodes on one machine, a leap of its clock [holds the cluster's](../docs/time.md#on-one-machine), and writes are refused. That is a jump, a stop or a backup's age of over a day, or of the shortest `within`. A smaller jump is followed. | If `up` or `status` says so and the machine's time is right, run `graphtide accept-clock`. Alert on `graphtide_clock_held`. |
| A graph whose record does not say whether it is undirected is upgraded, restored or replayed only with [`--removals`](../docs/upgrading.md). | If a command asks, give `either-order` for edges from `save_graph` of an undirected graph, and otherwise `as-written`. |
| With `keep`, a plain Kafka entry of `[[edges]]` must name its `time`, or say that it has none. | Add `time = false` to an entry that has no `time`. The topic goes on where it was. |
| Connectors apply any time before the year 2200, and no later one, with either clock. They no longer read their dead-letter files. | If an earlier release set records aside as too far ahead, take a new backup after the upgrade: a restore of an older one applies them. With Debezium, also keep the state's folder or its copy in Kafka, since the topic alone no longer rebuilds it. |
| Feast finds a relative `token_file` or `target` from the feature repository. | Correct a path that was relative to another folder. |
| From PostgreSQL, `remove_vertex` needs a validated foreign key on each mapped end of that type. | Before the upgrade, add the keys and let the connector catch up. Or leave `on_delete` out, so that edges go with their rows. |
| An earlier release's PostgreSQL slot whose mapping has a `time` stops once. | If 0.6.0 or earlier set its rows aside as too far ahead, follow a new slot into an empty cluster. Otherwise give the `accept_old_slot` that it prints. |
| The connector [keeps PostgreSQL's published tables writable](../docs/connectors.md#the-applications-own-statements), by an event trigger if it is a superuser. On version 18 it refuses a table with a virtual generated column. | For any other role, make that trigger once. On 18, give the publication `publish_generated_columns = stored`, and declare generated columns `STORED`. |
| The alert on `graphtide_worker_checksum_mismatches_total` could never fire, and the one on a moving sequencer counted each gateway. | Replace your rules with [`deploy/alerts.yml`](../deploy/alerts.yml). |
| A spare no longer takes over from a worker that is only [short of CPU, or stalls](../docs/operations.md#stragglers). The causes `stalling` and `overworked` are gone. | Run two replicas, or stop the node that `status` names. |
| Each log node needs [a machine or pod of its own](../docs/security.md#tokens). | Move other programs off it. |

### What earlier releases may have harmed

| harm | what to do |
|---|---|
| `ingest` may have doubled undirected edges that were listed both ways, in a stream, before a bad row, or beside a longer file. | If each pair should have one copy, ingest the list again with `--set`. |
| A row that a column such as `flag` marked as deleted was added. A list below `# Receiver sender` was reversed. A table that Arrow had sorted gave features to other vertices. | Remove those edges, and write the rows again. |
| If such a type joined vertices of one type and the example had no edge of it, its edges carry messages both ways. | Export again, start a new cluster, and write the edges to it. |
| `rollout --graph` may have put back a category that was written since the training, given rows to removed vertices or none to a split one, and given a vertex another's row if more than `x` chose it. A writer that began after it may have written rows of the old tables. | Write those rows, and remove those vertices, again. |
| In an undirected graph that 0.4.0 saved with an `edge_type`, reversed removals found nothing, and `status` counted them. | Upgrade with `--removals either-order`, and send those again. |
| A cluster on one machine that started while its clock was ahead expired edges early. | Restore a backup. |
| A file that was replaced during a load, in S3 or on a disk, may have lost rows or given false ones. | Load that graph again. |
| On PostgreSQL 18, the connector's publication made every `UPDATE` and `DELETE` of a table with a generated column fail. | Start the new connector, which cures it or prints the cure. |

### New

- By default, [saves](../docs/snapshots.md#snapshots) take at most a fifteenth of a worker's time. So a large graph is saved less often, and its log is longer. A `--snapshot-interval` that you set holds as before.
- For large fleets: each team of relays reads from one replica, the slowest machines get no partition, and saves come once in 600 s. The sequencer stores a crowd's small batches together.
- [Ids that are text](../docs/data.md#ids-that-are-text), such as UUIDs, wherever an id goes in or comes out. `save_graph` and `serve` take `ids=`.
- [Writes of `x` alone](../docs/models.md#a-row-of-features), which run through a rollout of new tables. The worker looks up the row of a category in `x`.
- A whole copy [patches hidden layers](../docs/architecture.md#caches-and-patches) of sums and means, from width 32. That takes up to as much memory again as a vertex's rows, if it is free. `export` and `plan` report it.
- With two or more replicas, [a giant batch marks no read](../docs/log.md#pacing). Its acknowledgement waits for the work, and a timeout is then `OutcomeUnknown`.
- [`ingest --set`](../docs/data.md#rows-that-the-graph-already-has) leaves exactly one copy of each edge.
- From PostgreSQL 17, a slot [survives a failover](../docs/connectors.md#failover).
- `dump` and `verify` work in slices of time, and `dump --type` computes only that type.
- Near its memory limit, a worker's caches shed their least useful entries, and no longer begin anew. Its log and `graphtide_cache_ratio` show that.
- Answers to reads have checksums, so one that is damaged on its way is asked for again.
- Every pod of the chart [can be placed](../docs/kubernetes.md), the init job too, with tolerations, an affinity or a priority. A failed job keeps its logs.
- A whole copy that is stopped [first hands its reads over](../docs/client.md#with-several-replicas).
- Gateways pick up a renewed certificate without a restart.
- With `latest`, changes to edges take under half the CPU, and the arcs that count are seldom stored twice.
- Attention takes about half the CPU, and its rows less memory.
- The last layer of a wide model that sums or averages takes less work: readers apply its weights, and a changed row is subtracted once.
- In `serve`, frequent small writes share a window, unless ids are text. `graphtide-lab interfaces` times every call and command.
- `plan --model` counts `latest`, and the memory for edges' times.
- In an overload, writes are [accepted as the workers have time for them](../docs/log.md#pacing), so rows stay fresh. A flood's excess is refused after 0.25 s. `ingest` and the connectors slow down by themselves.
- A nearly full whole copy takes a stream of cheap additions at its usual rate.
- `status` says what the cluster is short of, and which writes cost the most. Its first line does not say "healthy" while writes are held back.
- `make test` is quick, and `make test-all` has every test. `graphtide-lab overload` measures goodput under overload.
- A flood of dear reads [no longer starves the updates](../docs/client.md#when-there-are-too-many-reads).

## 0.9.0

This release only fixes bugs.

### Upgrading from 0.8.0

It needs an outage: see [Upgrades](../docs/upgrading.md). The data stays. Upgrade clients, gateways and connectors together with the cluster.

| change | what to do |
|---|---|
| The routes between log nodes use TLS even in a cluster without it, unless all three are at `127.0.0.1`. | Leave log nodes some spare CPU. The key comes from the admin token. |
| `up` and `status --json` do not call a cluster healthy while its replicas disagree and withhold their rows. | Settle the disagreement first. |
| A URL such as `s3://bucket/x` is refused where a command, or `save_graph`, takes a path. | Give a local path, and copy it yourself. |
| A model's file lists the categories that choose an `Embedding`'s rows. 0.8.0 cannot read such a file, unless only a stored `x` chooses them. | Upgrade the cluster before the job that exports. |
| If a category is not in the stored `x`, `rollout --graph` needs that list for the serving model too. | Export the serving model again, and roll it out without `--graph`. Or add `--unchecked` to the first rollout, once its folder has the categories that were last written. |
| Such a rollout is refused if the new training numbers its categories differently, or a written row is no category's, such as a mean. With two older files, so it is if other vertices share rows in the cluster than in the folder. | Save the graph with the categories that were last written, or add `--unchecked` to take the folder's. |
| An undirected graph that was restored from a backup of 0.4.0 finds a removal's edge in either order. | Nothing, unless you relied on such a removal finding nothing. |
| On Ray, `rotate-tokens` refuses while a log node or worker is on a machine that Ray does not reach. | Start Ray there. If a worker's machine is gone, run `up` first. |
| With `--dead-letter`, a PostgreSQL update of a table of edges that lacks its old row stops the connector, unless a comparison shows that no edge changed. | Give every partition `REPLICA IDENTITY FULL`. If it stops, put the `accept_difference` that it prints in `[postgres]`, and make the dead letters' changes of edges yourself. |
| Nothing is applied of a plain Kafka record that has a time too far ahead, even if its topic has other entries. | Send the record again once its time is allowed. One that an earlier release set aside already has its other edges. |
| A forgotten Kafka partition goes on by itself only from an offset that this release committed. | Let the connector run once before you forget a partition. Otherwise set the group's offset by hand, as the message says. |
| An edge list without a header is refused below a comment or title of two words that could name its columns, such as `# user item` or `# Karate Club`. That also stops a file that was begun, and the usual `up --graph` of a loaded cluster. | Give `--no-header` if `src` is first, and otherwise `--column src=2 --column dst=1`. For `--graph`, put `header = false` under `[edges]` in `columns.toml`. |
| A last row whose small ids are the sums of those above is refused, if its label is unlike theirs. | Remove it if it has the totals. Otherwise let another row come last. |
| `--graph` refuses a file of edges beside its compressed copy. | Remove one of the two. |
| A pattern such as `features=f*` must mean the same columns in all the pipes of a command, as in its files. | Name each column, or give each pipe its own command. |
| `ingest` knows a shorter copy of a file whose first edge comes after 1,000 rows, unless only an earlier release has ingested the original. | Run the same `ingest` on the original again. It applies nothing twice. |

### What 0.8.0 and earlier may have harmed

- A backup to `s3://...` never reached the bucket. It is in a folder called `s3:`, where the command ran. Copy it from there, or make a new one.
- Without TLS, a network that damaged packets may have left damaged copies in the log. Workers then log "a copy of position N is damaged". Replace no log node's disk until the log has been trimmed past that position. If a worker is stuck there, or the log stops as rolled back, restore a backup.
- If a category that is not in the stored `x` was written after the example of a later `rollout --graph` was made, the vertex may have its old category. Write it again.
- If you repeated a failed `rollout --graph` after `down` and `up`, `rotate-tokens` or `resize`, rows of tables that were written in between were replaced, and removed vertices got rows. Write or remove them again.
- After a killed `rollout --graph`, the next one of that model may have replaced no rows. Compare `client.features` with its folder, and run it again.
- In an undirected graph that was restored from a backup of 0.4.0, reversed removals found nothing, and `status` counted them. Send those again.
- If `rotate-tokens` warned that nodes may still run on a machine, start Ray there, or stop them by hand.
- If you erased a Kafka partition's name because "a client has written" under it, a new group may have applied the topic again. After any `writers forget`, a changed mapping or a second snapshot of Debezium passed. In those cases, follow the topic into an empty cluster.
- If a plain Kafka topic has several entries, and you sent a record again that was too far ahead, the edges of its other entries are doubled. The dead-letter file has those records: remove one copy of each.
- A dead letter of a PostgreSQL or Debezium row named only one time that was too far ahead. After a restore, the row's other edges are added, as the table has them. An update of the row adds the last one.
- With `remove_vertex`, 0.8.0 could leave the edge of a deleted PostgreSQL row after a migration of its table. Compare `client.edges` with the table, or follow a new slot into an empty cluster.
- If the dead-letter file has an update that "lacks the old row", and it changed an edge, the old edge may still be there and an equal one of the new may be missing. Compare those vertices' edges with the table.
- An edge list without a header, below a comment that names the target first, such as `# receiver sender`, was read reversed. Ingest its rows as removals, and then again with `--column src=2 --column dst=1` and a new `--writer`.
- 0.8.0 made an edge of a last row of totals under 40, if its label was not `Total`, `Sum` or `Summe`. Remove that edge.
- If one `ingest` had pipes that, with its other inputs, listed undirected edges both ways, each pair is there twice. Remove one copy of each.
- If pipes of one `ingest` or `replay` had the columns of a pattern in different orders, features or attributes were swapped. Write those rows again, or run `replay` again.
- A graph whose `edges/` had a file beside its compressed copy has those edges twice. So may an ingested copy of a file that begins with 1,000 or more vertices, or has blank JSON lines. Ingest the copy's edges as removals.

### Fixed since 0.8.0

- A cut that is damaged on its way to the log acknowledges no write, and log nodes keep no record that the network between them has damaged.
- A crowd of clients with the admin token no longer shuts others out of a log node's proxy.
- A crash loop stays named, and keeps stopping growth, after a sequencer's failover.
- At a gateway, callers at different addresses take turns with `assuming`, `edges` and `features`. So do a relay's clients.
- A read token can no longer fetch the hashes of the loaded graph's files.
- When a log node with an empty disk cannot vote, it and `status` say to start the missing node.
- `rollout --graph` no longer puts back a category that is not stored, if the models were exported with this release.
- A failed `rollout --graph` that is run again keeps the writes since its handover, even after `down`, `up` or `resize`. A rollout of other rows is not taken for its repeat.
- A paused rollout no longer undoes a later one that went back to the previous model.
- A forgotten Kafka partition keeps its trace, and its checks of the mapping and of Debezium's snapshots.
- After a restore, a PostgreSQL connector also refuses the rows that its dead-letter file lists as too far ahead. No record is then applied in part.
- With `remove_vertex`, deletes that arrive together share one lookup, which reads only the mapped columns. So a connector keeps up without an index on the edges.
- A PostgreSQL row that outlived its vertex is still known after a migration of other columns, and no longer swallows a later row's delete.
- `ingest` judges a pipe together with its other inputs for edges that are listed both ways.
- `ingest` knows a copied or converted file though its edges follow many vertices, or it has blank lines.
- `ingest` puts back the one copy that half a `clear_edges` line took, and names each edge that it puts back.

## 0.8.0

This release only fixes bugs.

### Upgrading from 0.7.0

It needs an outage: see [Upgrades](../docs/upgrading.md). The data stays. Upgrade clients together with the cluster.

| change | what to do |
|---|---|
| While one log node is away, another starts by itself only within 5 minutes of a planned stop. | Restart it within that time, or start the absent node. |
| `trust-this-disk` is taken only 315 s after the node started, if its disk is empty or the absent node may hold the record of its planned stop. | Create the file and wait. The node's message says when this applies. For an empty disk, start the missing node instead, if need be with an empty disk too. |
| A log node that has lost records of the registry never leads it by itself. | If `status` waits for `a whole copy of registry to be elected`, start the missing log node. If none is missing, restore a backup, or create `trust-this-disk` to give the keys up. |
| If `x` only chooses a table's rows, `rollout --graph` refuses a folder whose categories differ from the cluster's. | Export and save with the `x` that was last written. If the folder's are the newer, add `--unchecked`. |
| If a cluster's tables were replaced before its backup, HTTP writes and connectors must name them after the restore too. | Keep their `tables=NAME` or `--tables NAME`. A backup from 0.7.0 or earlier gets no such check, so make a new one. |
| Debezium's edges stop at a key without a schema, unless it has only vertices' ids. With a `time_unit`, they also stop at a value without one. | If no migration changes the types of those columns, put `column_types_change = false` in `[debezium]`. Topics with schemas need nothing. |
| A PostgreSQL slot lists rows in `SLOT_held` if its mapping has a `time`, or both edges and `remove_vertex`. | If that table does not exist, grant the role `CREATE` on a schema of its search path until it does. |
| A PostgreSQL row that 0.6.0 or earlier set aside as too far ahead is listed at the upgrade, if it is still too far ahead. Its next update then adds it, once its time is allowed. | Do not add its edge yourself. If its time was already allowed at the upgrade, no update adds it, so add that edge yourself. |
| With `remove_vertex`, each removed vertex is looked up in the mapping's tables of edges. | Index both of their ends. |
| A PostgreSQL row's delete is applied again after an update that lacked its old row. | If such a dead letter changed the row's edge, make that change yourself. |
| A table's entry without a `time` is refused if a rollout has given its type of edge a `latest`. | Roll out a model without that limit, or follow the table with its `time` into an empty cluster. |
| Additions are refused anywhere below a folder that marks a delete, such as `op=remove_edge/2026/`. | Give the rows an `op`, or move the files directly into that folder. If it means something else, give `--ignore NAME`. |
| Nodes outlive Ray, so `ray stop` no longer stops them. | Run `graphtide down` first. Where Ray is gone, delete `DIR/cluster.run` on each machine. |
| A log node's second and fourth port send no greeting before a login. Unless the cluster is on `127.0.0.1`, all their traffic passes a forwarder, which costs [CPU and latency](fixing-0.7.0.md#what-the-fixes-cost). | Point NATS tools at its first port. Leave log nodes some spare CPU. |
| A log node's NATS server listens on an address in `127.128.0.0/9`. | Let any firewall or sidecar pass all loopback traffic. |

### What 0.7.0 and earlier may have harmed

- A key of the registry that all three log nodes lost under an earlier release cannot be found afterwards. If a log node's disk was damaged and workers then refuse their snapshots, restore a backup.
- `rollout --graph` may have replaced rows, and brought back removed vertices, if it was repeated after an interruption or began while old replicas were retiring. Send the features and removals of those minutes again.
- If an `up` or `down` was killed and the folder then copied, `up --moved` may have accepted a copy without the last writes. Copy the original again after `down`.
- After a restore, an HTTP writer or connector that named no tables may have written rows of a replaced table. Compare `client.features` with the table, and write those rows again.
- 0.7.0 left an edge for each PostgreSQL dead letter that says "None was removed". Remove that edge, if you have not.
- With `remove_vertex`, deleting a row that outlived its vertex could remove a newer row's equal edge. Rows that outlived theirs before the upgrade still can. Delete them, and compare the edges of vertices that came back with their rows.
- A vertex may have a deleted row's features if a PostgreSQL dead letter holds a later row of its id. Mending that row mends it.
- If a key's column or a column of times changed its precision under Debezium without schemas, edges may be doubled or missing. Follow a new topic into an empty cluster.
- If a rollout gave a `latest` to edges that a table gives without a `time`, deletes may have removed the wrong copies. Follow it with its `time` into an empty cluster.
- A restored cluster may have an edge twice, if its record was set aside as too far ahead after the backup and was sent again. Check those dead letters with `client.edges`, and remove one copy.
- Rows below a plain subfolder of `op=remove_edge/` or `_change_type=delete/` were added. Remove each of those edges twice.
- With `keep`, a file whose `time` had only blank text gave its edges the clock's time, even beside a column of real times. `client.edges` shows those times. Remove the edges, and ingest the file with `--column time=NAME` and a new `--writer`.
- A training set has doubled edges if `replay` read an undirected list, with each edge both ways, from a pipe. List each pair once, and run it again.
- If an ingested file's earlier copy of under 16 rows was ingested after it, those edges are there twice. Remove one copy of each.

### Fixed since 0.7.0

- A log node checks its files against its Raft snapshots before its server starts. A copy that has lost batches or keys of the registry is not elected in place of a whole one, so it cannot pass the loss on.
- A damaged log node that cannot be refilled yet no longer keeps a second one from its turn.
- A shutdown record expires, and `trust-this-disk` outwaits it. A log node that was only paused or cut off can no longer let a restored disk vote.
- A log node overwrites its Raft terms in place, so a disk that fills at that moment cannot empty them.
- `rollout --graph` keeps the writes that came before its repeat, and notices those of its first seconds.
- `rollout --graph` stops if it would put a category back, or take a row that more than `x` has chosen.
- A rollout that resizes first no longer undoes a later rollout.
- A killed `up` or `down` no longer leaves a running cluster marked as stopped.
- A restored cluster refuses rows of a table that was replaced before its backup.
- In a child that a coroutine has forked, the asyncio client raises `InvalidInput`.
- PostgreSQL rows that an earlier release set aside, and that are still too far ahead, are listed at the upgrade.
- A PostgreSQL row's delete is no longer refused because an update of it lacked its old row. That undoes a fix of 0.7.0, so such a delete [can again take another row's edge](bugs/postgres_own_delete_is_refused_after_an_update_without_its_old_row.md), until 0.9.0.
- With `remove_vertex`, deleting a row that outlived its vertex no longer removes another row's edge.
- A PostgreSQL connector that lags no longer deletes a vertex early, or skips its delete, because of later changes.
- Debezium's keys and times need schemas, or the statement that their types do not change.
- A connector checks its mapping against the `keep` of the model that serves, also after a rollout.
- After a restore, a Kafka connector no longer [applies a record that its dead-letter file lists as too far ahead](bugs/restore_applies_a_dead_letter_after_all.md).
- `ingest` no longer [adds removals that lie below a plain subfolder](bugs/ingest_adds_removals_below_a_plain_subfolder.md).
- `ingest` [tells a shorter file from an earlier copy](bugs/shorter_file_that_begins_alike_is_refused.md) by most of its rows, and not by its first 16.
- With `keep`, [blank text in a file's `time`](bugs/ingest_takes_blank_times_for_times.md) no longer hides another column of times.
- `replay` no longer [doubles an undirected list from a pipe](bugs/replay_doubles_an_undirected_list_from_a_pipe.md).
- Lists with [the edge `0 1` below a comment, or a last row that is a sum by chance](bugs/comments_and_chance_sums_stop_ordinary_files.md), are read again.
- One value in a file's small batch is no longer [taken for a time](bugs/ordinary_columns_are_taken_for_times.md).
- [Repeated edges](bugs/repeat_purchases_are_refused.md) need no `--writer` if only vertices were loaded.
- Callers without the admin token can no longer stop writes by flooding a log node's public ports.
- Clusters run on IPv6 addresses.
- Nodes go on serving when Ray loses its head, and the next Ray adopts them.
- A connector's `--metrics` port accepts the admin token when the connector has the write token.
- Nearly full replicas of several workers take turns at a very large window, so one of them answers.
- While no replica is whole, a batch is charged for each of its vertices once, so up to four times as many edges are accepted.
- A new worker on busy cores joins and replays at normal priority.
- A batch that was stored but never committed, just before a sequencer's failover, is now trimmed from an idle log too.
- One client's large reads with `assuming` no longer take all of a worker's or relay's room for open questions.
- `graphtide compile` also compiles the kernels that only `replay` uses.

## 0.7.0

This release only fixes bugs.

### Upgrading from 0.6.0

It needs an outage: see [Upgrades](../docs/upgrading.md). The data stays. Upgrade clients together with the cluster.

| change | what to do |
|---|---|
| Two log nodes that both lack needed records stop their servers while the third is absent. | Start the third, with an empty disk if its own is lost. To go on without those records, create `trust-this-disk` where the message says. |
| If 0.4.0 or earlier replaced a cluster's tables, HTTP writes and connectors must now name them. | Add `?tables=NAME`, or `--tables NAME`. The refusal gives the name. |
| A masked value in a NumPy array is a null, and is refused in a row that needs it. A stream of Arrow batches that gives no rows is refused. | Drop or fill such rows. Read a stream into a table first. |
| `up --moved` refuses files that were copied without `down`. | If the cluster had crashed, add `--unchecked`. |
| `rollout --graph` refuses a model file from 0.6.0 or earlier if vertices share a table's rows and an integer `x` has changed. | Export the model again. If `x` chooses no row, add `--unchecked`. |
| A model with `x` and a table now records which columns choose rows, in words that earlier releases do not know. | Upgrade the cluster before rolling out a new export. |
| `up --moved` refuses a folder that still has files of a copy made while the cluster ran. | Copy to a new folder, or use `rsync --delete`. |
| From PostgreSQL, rows that are set aside as too far ahead, or for lack of their old row, are listed in a table `SLOT_held`. Since 0.8.0, those that lack their old row are not. | With `--dead-letter`, let the role create that table. If it may not, the connector stops at the first such row and says so. Drop the table only with its slot. |
| A PostgreSQL row that was too far ahead is added by its next update. | Do not add its edge yourself any more. For rows that an earlier release set aside, see [0.8.0](#upgrading-from-070). |
| A compacted Debezium topic from PostgreSQL stops at a tombstone whose key has a 0, if its delete is gone. | If the replica identity is `DEFAULT` or `FULL`, give the entries `replica_identity_has_key = true`. |
| A column cannot be taken out of a Debezium entry's `ignore` once records were applied. | Put it back, or follow the topic into an empty cluster. |
| 0.6.0 cannot read Debezium's bookmarks of this release. | After going back, follow that topic into an empty cluster. |
| With `keep`, a plain topic's row with an unused date or time stops the connector, even with `--dead-letter`, if its entry names no `time`. | List the column in `ignore`. Or name it in `time`, and follow the topic into an empty cluster. |
| From PostgreSQL, any column with `status` or `state` in its name can mark a row as deleted, and a publication may not leave such a marker out. | For a new slot, let the role read those columns. Or put them in the entry's `ignore`. |
| `ingest` refuses a new file whose edges are nearly all in a graph that was loaded, restored or fed by a connector. It can tell only with the admin token, and while workers answer. | If they are meant as further copies, ingest that file by itself with a `--writer`. |
| With `keep`, edges that have no times are refused if an unused column holds numbers in the range of Unix times, or dates in any language. That includes an all-empty `time`, and Arrow tables of updates. | Convert the column and name it `time`, or drop it, or give `--ignore NAME`. |
| An edge list below a comment of two names, such as `# item,user`, is refused unless the first is plainly the source. With `id=#`, so is a first row such as `2019,2020`. | Give `--column src=1 --column dst=2`, or `--header` or `--no-header`. |
| `ingest` refuses a file that adds edges, begins as an ingested one does, and is shorter. | If it is no earlier copy, ingest it by itself with a `--writer`. |
| `backup.json` names the log's addresses, and a fleet's restore connects to them, to see whether they have its token. It sends no token there. | Nothing. A backup from 0.6.0 or earlier gets no such check, so make a new one. |
| A connector's `--metrics` port needs a token. | Have Prometheus send the read token as a bearer token. The port is plain HTTP. |
| `trust-this-disk` needs the absent log node to be switched off, and not only cut off or paused. | Make sure of that before you create the file. 0.8.0 waits 315 s instead, where that matters. |

### What 0.6.0 and earlier may have harmed

- Up to 0.6.0, a log node could copy another's loss after damage to a disk, and `status` stayed healthy. 0.7.0 finds such copies at its first start, and refills them from a whole one. If `status` keeps waiting for all three log nodes to verify their copies and no worker can load, no copy has the records: restore a backup.
- A log node that started with a damaged registry could make a record begin again from nothing. If a repeated `init` met that, workers end at each start with "another partitioning key". Restore a backup.
- **Masked arrays were written without their masks.** If you wrote any with nulls, as from DuckDB's `fetchnumpy()`, check the edges and features of vertex 0.
- **A repeated write of an Arrow stream saved nothing.** If a program repeated one after an error, write those rows again under a new sequence.
- **`rollout --graph` gave a vertex the row of its category in the training,** if a column of `x` chooses an `Embedding`'s row. Compare `features` of the vertices whose category changed since then with the table, and write them again.
- Masked rows in a data frame's cells were saved with the values under the mask. Write those features again.
- With `--dead-letter`, 0.6.0 and earlier could leave a PostgreSQL row without its edge, if that row or one with an equal edge was set aside as over a day ahead or for lack of its old row. For each such letter, compare `client.edges` of its source vertex with the table, and add or remove the difference. Leave out the rows that were still too far ahead at the upgrade to 0.8.0 or later, since [their next update adds them](#upgrading-from-070).
- Through Debezium, deleted rows could stay under `REPLICA IDENTITY USING INDEX` in a compacted topic, or after a column was taken out of `ignore`. Compare `graphtide dump` with the source. If they differ, follow a new topic into an empty cluster.
- With `keep`, edges could be missing after a Debezium column of times changed its precision, and too new from a plain topic whose entry named no `time`. PostgreSQL's rows with a `listing_status` of `deleted`, or whose marker the publication left out, were served. Compare `graphtide dump` with the source, and if they differ follow it into an empty cluster.
- A file was doubled if you ingested rows that `--graph`, a backup, a connector or a later version of the same file had given. `client.edges(id)` shows each twice. Ingest the same rows once with `op` set to `remove_edge`.
- With `keep`, edges got the time of their writing if their own was a bare number, a date in another language, in folders `y=/m=/d=`, or beside an empty `time`. `client.edges(id).time` shows it. Clear them, and write them again with their times.
- Look at the first and last lines of your text files. `# target,source` gave reversed edges, a row of totals or a commented `0,1` gave a false edge, and with `id=#` a header of numbers gave each vertex the features of the one before. Remove those edges, and ingest again.
- If a restored fleet and the old one ever ran with the same token, a writer with the old addresses wrote to the old one. Give the restored fleet a new token, and repeat those batches under their writers and sequences.
- A split vertex that was removed under 0.6.0 or earlier still leaves the registry only after 1,024 quiet windows.

### Fixed since 0.6.0

- A copy of the log that lacks needed batches, cuts or checkpoints is never verified, however many others lack the same, and is refilled from a whole one.
- A log node with a damaged disk can no longer make `init`, or anything else, take a record of the registry for absent and replace it.
- Sequencers no longer depose each other again and again while the log is slow.
- A log node can be restarted as planned while another is away, with no operator.
- The elections that log nodes call cannot tie, and allow for slow disks. Slow disks no longer get a server restarted as stuck.
- A log node that is cut off stops leading and standing, so it seldom deposes leaders or needs a refill when it returns.
- `rollout --graph` gives each vertex the row of the category in its stored `x`.
- A cluster whose tables 0.4.0 replaced refuses rows of its first tables.
- A `resize` or `rollout` that was killed no longer keeps the log from being trimmed, or rows of tables from being written.
- Clients of a large cluster go round dead relays again, at a limited rate.
- A copy that hardly runs no longer keeps the others from rebuilding.
- On Ray, a silent worker's successor is started before it counts as lost.
- `plan` leaves a large copy half of its cores to catch up with.
- A masked value is a null.
- An Arrow stream that has been read is not saved as an empty batch.
- `up --moved` refuses files from a running cluster.
- Giant batches that wait at a gateway hold up no other write, within its bound on memory.
- A backlog of reads with `assuming` leaves room for a gateway's other kinds of question.
- `serve` honours a read's timeout behind another read.
- Masked features in a data frame's cells are null.
- A graph that 0.4.0 loaded as undirected, without kinds, finds removals in either order after the upgrade, even if it was resized.
- A rollout of an older model file no longer puts a category back unnoticed.
- Debezium's times are read in the unit that their schema gives.
- A plain topic's edges no longer lose their times in silence.
- PostgreSQL's rows stop the connector if a longer name of a status, a migration, or an unpublished column may mark them as deleted.
- A PostgreSQL row that was set aside no longer takes another row's edge when it is deleted, and one that was too far ahead is added by its next update. 0.8.0 undid this for updates that lack their old row.
- A row of nulls is told from the key that a default partition sends beside it.
- A key that Debezium may have made up stops the connector even if only its tombstone is left.
- Debezium's connector no longer stops at a repeat of a compacted delete, or at compaction that it has watched. A whole topic rebuilds its state after rows were too far ahead.
- Debezium's state keeps only the last million deleted keys of a partition.
- Taking a column out of Debezium's `ignore` no longer leaves marked rows in the graph in silence.
- Half a last line of a growing file is undone exactly, also with `keep`, and with the admin token if it was a `remove_edge`.
- `ingest` refuses edges that the loaded graph or a connector gave, in any order, and after a restore or an upgrade.
- With `keep`, an unused time is noticed as a bare number, in any language, in folders `y=/m=/d=`, and beside an empty `time`.
- Headers of numbers, small totals and `# target,source` no longer give a wrong graph.
- Some ordinary files that 0.6.0 refused are read again, such as those in a month's folder.
- `ingest -` no longer applies rows that the shell had skipped.
- `ingest` refuses an earlier copy of a file that has grown.
- A fleet's restore refuses a token that the old fleet was given after the backup, if it can reach any old log node.
- A removed split vertex's id leaves the registry with the next snapshots, also if nothing more is written.
- On a nearly full disk a store holds the room of its next snapshot, so a burst of writes cannot take it.
- A connector's metrics need the read token.
- A sudden overload slows writes to a bounded trickle, and no longer stops them all. Small writes pass the queue, and a new sequencer keeps the pace.
- A burst no longer takes all of a lagging worker's room, which refused every write with "worker-0 is at 31% of its limit".
- Among a thousand writers on a slow log, streams send fewer and fuller records, so that some are not starved. This was measured only in a model.
- Pacing ends about 2 s after the workers have caught up, so a later burst is not refused.

## 0.6.0

This release only fixes bugs, some of which gave wrong embeddings or lost data. There was no 0.5.0.

### Upgrading from 0.4.0

It needs an outage: see [Upgrades](../docs/upgrading.md). The data stays. Upgrade clients together with the cluster.

| change | what to do |
|---|---|
| Kernels are cached apart for each set of Numba's settings, such as `NUMBA_BOUNDSCHECK`. | If you set any, run `graphtide compile` with the same ones. |
| A worker above about 91% of its memory limit shrinks its caches of aggregators, and so reads more slowly, where it used to refuse additions sooner. | Nothing. Give it more memory if reads slow down. |
| A row of features is all of `x`, in its own order, and then the tables, also when `x` is of integers. Older files and their clusters keep their columns. | Export again, and save the graph again, if a model's `x` is of integers. Roll that out with `--graph` if the old model had tables or a `one_hot`. If the old model cast only some columns, cast them one by one, or used its table first, the rollout is refused: start a new cluster, and write rows in the new order. |
| `x.to(torch.bool)` and casts of an integer `x` to 8 or 16 bits are refused. So is a division by 0 that can reach an embedding, and a result that depends on `is_contiguous()` or the like. | Follow the refusal's advice, such as `x.float().clamp(max=1)`. |
| The file of a model that multiplies rows records its `feature_limit=`, and is not served with a higher one. Earlier releases refuse such a file, and one with a type that has only tables. | If the cluster has a `--feature-limit` over 10,000, pass the same to `export`. |
| A removal finds its edge in either order if `save_graph` saved the graph as undirected, whatever the model, and from the rollout of an undirected model on. That rollout copies the graph, as a backup does. | Give the command a backup's memory and room in `$TMPDIR`. |
| `export` needs PyG 2.6 or later. | Upgrade PyG. |
| After `rollout --graph` has replaced the embedding tables, a client that connected earlier may no longer write rows of them. | Connect again, with the new model's rows. |
| After such a rollout, HTTP writes and connectors must name the tables of their rows. Zeros need no name. | Add `?tables=NAME`, or `ingest --follow --tables NAME`. The refusal gives the name. |
| Rows of tables wait for about 5 s from a rollout's handover. If the command is killed then, they get `Overloaded`. | Run the command again. |
| A text file whose first row could be a header or data, such as `0,1` or `0 1`, is refused. | Give `--header` or `--no-header`, or `header = true` or `false` in `columns.toml`. To resume such a file, give `--no-header`. |
| With `keep`, edges with no `time` are refused if another column, an index or a folder holds dates. | Name it `time` or drop it. For files, give `--column time=NAME` or `--ignore NAME`. |
| A row that disagrees with its folder, or a column that disagrees with an index of its name, is refused. | Move the file, or drop the column. |
| `features=f*` is refused if numbered columns do not count up, or if files differ in their columns. | Write `f?,f??` to count up, a range for the file's own order, or each name. |
| A pipe of JSON lines stops if it lists undirected edges both ways. | List each pair once, or give each edge an `op`. |
| `ingest` refuses a file that `--graph` loaded, or that begins with the rows of one that it applied, in any format. | To apply it again, give a new `--writer`. |
| A file with `--writer` takes two writers' names. | Forget old files' names sooner, if you are near 100,000. |
| `replay` replaces only an output of this release. | Delete an older output first. |
| Under a header that counts from 0, as pandas writes it, a number in `--column` is a name in that header. | Give `--header` and those names, and choose or ignore the column `0`. |
| A mapping with `format = "debezium"` does not start without a `[debezium]` section. | Make [its settings](../docs/kafka.md#what-the-mapping-must-state) true of Debezium, and paste the lines that the refusal prints. If a topic did not begin with a snapshot, give `snapshot.mode = "no_data"`. |
| Debezium's edges copy their state to a topic, and read their own topic again once, at the first start. | Let the connector create, describe, write and read `graphtide-state.*`. Keep the state's folder for that start. |
| A delete from PostgreSQL through Debezium can stop the connector if its key has a 0. | If the table's replica identity is `DEFAULT` or `FULL`, give its entries `replica_identity_has_key = true`. |
| A plain topic of `[[edges]]` stops at any record that has a key. | If every record is a new row, give `inserts_only = true`. |
| Compaction stops a plain topic of `[[vertices]]`. | If each record's key is its vertex's id, give `keyed_by_id = true`. |
| `accept_loss` names the cause of a stop at a truncation or a second snapshot. | If a connector is stopped at one, copy the setting from its new message. |
| From PostgreSQL, a `status` such as `deleted`, a generated marker and a marked vertex stop the connector too. | Put the `ignore` that it prints in the entry, if such rows belong in the graph. |
| An earlier release that has restored a backup of this one refuses Debezium's bookmarks, with a `ValidationError`. Other sources go on. | Follow that topic into an empty cluster. |
| The state of a Debezium topic with both edges and vertices learns its rows without edges from the topic. | Let the connector catch up before the upgrade. |
| `POST /v1/clock` that times out gets 504, and not 503. In Python the error is now both `OutcomeUnknown` and `Unavailable`. | Repeat it after 504 too. |
| Log nodes on one machine do not follow a jump ahead of its clock. With `keep`, they refuse writes after one of over a minute. | If `status` names all their clocks, and the machine's time is right, run `down` and `up`. |
| A cluster's folder is refused if its disk has been attached to another machine, or at another mount point. | Run `up --moved`, or `up --copy` for an image. |
| `up --copy` refuses a folder with a link that leads out of it. | Copy it with `cp -aL`. |
| `init` refuses a token that `up` or `rotate-tokens` made, and any `--graph` or `--loaders` for a fleet that log format 4 or lower began. | Use a token from `graphtide token`. Leave those options out. |
| A graph whose files have names such as `00000.parquet`, beside a `model.safetensors`, is taken for a backup that has lost its list. A `backup.json` that was edited is refused. | Add `--unchecked`. |
| `edges` and `features` wait for a fresh copy, and raise `Unavailable` (HTTP 503) if there is none by their timeout. They gave old data with no mark. | Handle that error where you call them during an outage of the log. Their results are unchanged. |
| Where relays times workers exceed 4,096, clients no longer read from the workers when relays fail. Since 0.7.0 they do again, but link to at most 32 partitions a second. | Spread the relays over several machines. |
| `graphtide_read_ids_total` and `graphtide_stale_ids_total` count reads with `assuming`. | Check thresholds that use them. |
| With S3, each worker keeps downloading its snapshot to verify it, at up to 1 MiB/s (2.7 TB a month). | Keep the bucket where that traffic is free: in the workers' region, and not behind a NAT gateway. |
| A snapshot in S3 that 0.2.0 or earlier saved is replaced as soon as a worker runs. | Nothing. `status` is healthy once that is done. |
| Writes are refused while the log's disks still have a quarter of the log's size to spare, up to 4 GiB. | Add that much to log disks that were only just large enough. |

### Promises that are withdrawn

The manual of 0.4.0 promised these. None is part of [the six guarantees](../docs/guarantees.md#what-is-promised).

| it said | now | why |
|---|---|---|
| A row is stale only if no serving replica has a fresh one. | Or if those that have one are overloaded. | One fresh copy was sent all reads, and refused them while the others were idle. |
| Writes never pause in a rollout. | Rows of a replaced table wait about 5 s. | They would otherwise reach the old model's replicas. |
| A load ends after 90 s of silence. | After 270 s, if two loaders are cut off only from each other. | One slow loader ended large loads. |
| Of the registry, weak tokens see only the description, replicas, workers and relays. | Also a hash of the first 1,000 rows of each loaded file of edges. | `ingest` refuses such a file by it. |
| Debezium's `before` is never read, so any replica identity will do. | No update is made from it. The identity must include the key. | Under any other, Debezium makes up the key of a delete, and only `before` hints at that. |
| Slow storage never slows the windows. | A window waits for up to 2 s while over 32 MiB of a save's changes are queued for each core. | One large window's changes could otherwise overrun the worker's memory. |
| Any write that raised `OutcomeUnknown` can be repeated for an hour. | A named one, only while it is among its writer's last 8,192. Any, only below [the bounds on sessions and remembered writes](../docs/limits.md#writes). | Those limits held in 0.4.0 too, and bound the sequencer's memory. No write is applied twice. |

### What earlier releases may have harmed

- **Any model, on any cluster of 0.4.0:** a read that ran during a window could give another vertex's embedding, or an old one of its own, unmarked. It could happen only to a vertex that was being read often enough to enter the cache, in a window in which the cache grew, and it ended with that window. That covers the clients, the gateway and Feast's online reads. Nothing recorded it, and `verify` could not see it. Dumps, `replay`'s training sets, `serve`, `assuming`, `edges` and `features` were not affected. If you built a training set from logged reads, a few of its rows may be wrong: make it again with `graphtide replay`.
- **Models with attention (GAT, GATv2, TransformerConv, HGT) and at least two layers, on 0.4.0's replicas of several workers:** a cached vertex's embedding could be wrong, unmarked, until it was next scanned or evicted. With two layers only reads were affected, of vertices that were read often. With three or more, hidden rows could be wrong too, and so could their neighbours' embeddings and **dumps**. An audit that met such a vertex counted in `graphtide_audit_failures`, though no memory was at fault. No failure there does not prove that no row was wrong. Take such dumps again after the upgrade, and rebuild whatever was made from them or from logged reads. Whole copies, `serve` and `replay`'s training sets were not affected.
- **Snapshots of 0.3.0 and 0.4.0 that cannot be read.** It takes a vertex type without features, and `remove_vertices` or `set_features` on a dozen or more of them during a save. A worker or `backup` then fails with "the snapshot is not the image of any such partition". Nothing was lost: upgrade and run `up`. No answer, dump or training set was wrong.
- **0.4.0 could remove one copy too many.** It takes `remove_edges` without a time in a graph with `keep`, and a window that brings one worker over 131,072 records for each core (fewer with four or more attributes), as a large batch or a replay can. At most one edge is affected for each such slice of records. In the same windows, an edge that was added and then cleared or removed without a time could stay at one end. It was rarer on whole copies, and in `serve` and `replay`: there a slice had to begin exactly at the removal of a vertex. Snapshots, backups and dumps made since have the same fault. Two replicas would have been reported as disagreeing. With one there is no sign: compare `edges` with the source, and write those edges again, or load the graph again.
- A worker that dies at every replay with "a vertex has too many edges", or runs out of memory on a `clear_edges`, lost nothing. It applies that batch after the upgrade.
- **An integer `x` and `rollout --graph`.** If `x` was of integers, and the model also had an `Embedding`, cast it in parts or applied `one_hot`, each such rollout put the training graph's values back. Write those features again from their source, or from a backup that was made before the rollout.
- **The order of an integer `x`.** If export printed a table before "x as floats", or "x as floats again", rows that were written as `x` and then the table may have been misread. So were written counts, if the model had `x.to(torch.bool)`. Export again, start a new cluster, and write the features again.
- **Removals after a rollout.** If a cluster without types began with the stand-in or a model without an example, and an undirected model was rolled out, removals in the other order removed nothing. `status` counts removals that found nothing. The upgrade mends later removals if 0.2.0 or later loaded the cluster with `--graph`; otherwise roll the same model out again. Then send those removals again. `ingest` also accepted a list with each edge both ways there, and doubled it: remove one direction.
- **Files that compute something else.** Export again any model that divides by a degree or a sum of weights, asks `is_contiguous()` or `is_undirected`, or multiplies differences of rows. If it is refused now, its old file may give wrong rows. An old file that was exported with a lower `feature_limit=` is exact only up to there. Stored data is not harmed.
- If a program, a connector or `ingest` wrote rows of an embedding table around or after a `rollout --graph`, the graph may have rows of the old training. Compare `client.features` with the new table. To mend it, run the rollout again.
- A row or a removal that was written while `rollout --graph` copied the graph was replaced by the folder's row. Write it again.
- An Arrow request or Kafka record with none of our names for its columns (`source` and `target`, say) was acknowledged, and nothing of it was saved. Rename them, and send it again under a new sequence.
- With `keep`, edges whose time was in a column such as `createdAt`, an index or a folder got the time at which they were written. Spark's times outside 1677 to 2262 wrapped around, and a frame that mixed dates and times lost the times of day. Compare `client.edges(id).time` with your source, and if they differ, load a new cluster.
- Features are shifted by a row if you used `id=#` on a file with one column, an empty line, or an empty or `nan` first cell. They are swapped if `features=f*` met files with different orders, and belong to the wrong type if a file in a type's folder had its own `type`. Compare `client.features` with your source, and ingest those files again with a new `--writer`.
- A header `0,1`, a row of totals or half a line of a growing file became an edge, and rows between two stray quotes were lost. Edges were reversed if `# dst src` was not just above the rows. They were doubled if a file was ingested after `--graph`, again after compression, or piped as JSON lines both ways. Compare `client.edges` for a few vertices of such files, and write the difference or load a new cluster.
- Make a training set again if its events had `at` in folders' names, if `--events` was given twice with several files, or if it had such times of Spark's.
- Through Debezium, 0.4.0 and earlier could leave extra edges or wrong features in silence: with `REPLICA IDENTITY USING INDEX`, a MySQL `TIMESTAMP(n)` in the key, a key whose unit changed, a large `integer[]` of 28 elements, a nullable column with a default, a truncation, purged tombstones, or a row that was once over a day ahead. So could a flattened table with bare keys, a compacted topic with transactions, and a PostgreSQL migration that was undone after its rows had changed. If any applies, compare `graphtide dump` with the source. If they differ, follow a new topic or slot into an empty cluster.
- A connector that restarted just after it set a record aside as over a day ahead may have applied it later. Look for the edge with `client.edges` before you send such a dead letter again.
- A wrong clock on a cluster of one machine expired edges for good. `status` shows a clock that is ahead until real time has caught up. Restore a backup from before, and send the later writes again.
- A restore with a damaged `backup.json` printed how many edges were too old. Compare its `clock_ms` with another copy's, and restore again.
- A backup that overlapped a `rollout --graph` of the serving model may have the rows from before it. Make a new one.
- A pipelined HTTP write that was sent again under a new sequence after a 429 may be there twice. `edges` shows the copies; remove one.
- In 0.4.0, `edges` and `features` could come from a copy that was cut off from the log, with no mark. Nothing stored was changed by that. If a program removed or rewrote data by those results while `status` showed a stale worker, run it again.
- HTTP callers could get old rows unmarked for up to 2 s after a hypervisor froze a machine with both a gateway and a worker. That worker's log has "this machine's clock has stood still". Nothing stored was harmed.
- **Up to 0.4.0, a rotten or partly archived snapshot in S3 went unnoticed until a worker had to load it.** No answer was wrong. Before you stop such a cluster whose graph has long been quiet, write a batch, and wait until `status --json` shows every snapshot at its position. If a worker already says "the bucket's copy ... is incomplete or corrupt", restore the archived objects, or else a backup.
- **0.2.0 to 0.4.0 kept the keys of replaced snapshots in S3:** the last three, and all that could not be deleted. Whoever had the admin token and such objects could read removed data. 0.6.0 drops those keys when its workers start, and those of earlier sizes at the next `resize`.

### Bugs fixed

- A read during a window could give another vertex's embedding, or an old one.
- Models with attention gave wrong embeddings on replicas of several workers.
- Commands crashed if the home folder could not be entered.
- `up --graph` compiled kernels even after `graphtide compile`.
- Processes with different settings of Numba ran each other's cached kernels.
- Removing or setting vertices of a type without features during a save no longer makes a snapshot that cannot be read. Those already stored open.
- Every piece of a snapshot, the changes made during its save too, is read back and compared with the graph's running checksums before the snapshot counts.
- On several workers, a large window could make a removal without a time take two copies, or leave an edge at only one of its ends.
- A batch on often repeated edges no longer kills the worker at every replay.
- `clear_edges` makes no vertex for an unknown id.
- `clear_edges`, and removals without a time, take a bounded amount of memory, however many copies they match. So do removals during a resize or a save.
- Equal copies of an edge share one cell where attributes are wide, so repeated edges no longer fill a worker.
- A worker shrinks its caches before it refuses additions.
- Whole copies with no room for a window's old rows rebuild by turns, so one of them always answers.
- A rollout no longer overwrites an integer `x`, even with older files. Its columns keep their order and come first, and a cast to flags is no longer dropped.
- After a rollout of an undirected model, a removal finds its edge in either order, and `ingest` refuses a list that has each edge both ways.
- A model's file records the feature limit that its exactness depends on.
- `export` proves that a division by 0 changes no embedding, and checks that terms cancel for tables, integers and negative features too.
- `export` no longer freezes the answer to `is_contiguous()`, `is_mps`, `type()` or `is_undirected`. It refuses addresses, reads of `torch.empty`, and state in a module's variable or a dict's keys.
- `export` takes an `x` with no columns.
- `serve` honours `timeout=` behind another thread's write, and works in a child that was forked during one.
- Rows of a replaced embedding table are refused: from clients, HTTP, `ingest` (also of a 0.1.0 backup) and connectors.
- `rollout --graph` no longer undoes a row or a removal that was written while it ran.
- Interrupting a `rollout` or `resize` no longer cancels a later one that wants the same.
- `client.schema.keep` is that of the model that serves.
- An Arrow write with no known column was acknowledged and dropped. So was the first of two lists `updates` in JSON.
- With `keep`, a time under another name was dropped, so old edges counted as new.
- Spark's timestamps, the earliest nanosecond times, and a frame's mix of dates and times were changed.
- A first row was taken for a header, or a header or totals for a row. A commented header was lost, and stray quotes hid rows.
- A pattern of features followed each file's order, and a file's own column overrode its folder.
- A mark of deletion in a long Parquet column was not seen.
- Half a line of a growing file became an edge.
- `ingest` doubled a compressed copy, a file of the loaded graph, and a piped list with edges both ways.
- `replay` ignored `at` in folders, reordered files, and replaced files that were not its output.
- Titles, R's tables, booleans as text, dates with one reading and types' names in any case are read.
- `up --graph` did not notice an edit in the middle of a large file.
- A backup with a vertex type named `metadata` could not be restored.
- Debezium's update or delete of a key that never had a row stops the connector, unless something explains it. So do a made-up key, a key of another unit, and a key of other columns.
- MySQL's two spellings of a `TIMESTAMP` are one key.
- Debezium's placeholder for an unchanged array is a bad record, and never features.
- A record that is too far ahead is a dead letter or is applied, never both. Debezium's next record of that row adds it.
- Compaction after a look ahead, and tombstones that were purged while the connector was away, are noticed. Debezium's edges no longer stop at compaction that lost nothing.
- A dropped connection to the broker no longer stops a compacted topic for good.
- Debezium's edges go on from any machine, even if the topic is trimmed.
- Debezium's unsafe defaults, flattened tables with bare keys, and compacted vertices under other keys no longer pass in silence.
- Accepting a truncation or a snapshot no longer excuses what retention takes.
- Arrow's nanoseconds need no pandas.
- Changes made between a PostgreSQL migration and its undoing leave the graph right, or stop the connector.
- A row of nulls is no longer taken for the key of a default partition that has sent none.
- PostgreSQL's rows that a status or a generated column marks as deleted, and such vertices, stop the connector.
- A jump of one machine's clock no longer expires edges.
- A pipelined HTTP write is no longer applied after its repeat got 429.
- A request that may yet take effect gets 504, also from a gateway that is stopping. Every failure is JSON.
- `close` waits for `advance_clock`, and for another thread's `close`. A forked child no longer hangs on an inherited lock.
- `backup.json` has a checksum, and releases since 0.2.0 can restore a backup. One that overlaps a rollout begins again.
- An image of a disk, a copy with linked data, and a renamed cluster no longer act on another cluster's data or writes.
- `init` no longer takes the token of a cluster that `up` made, or ignores `--graph` on an old fleet.
- `edges` and `features` are fresh, or fail.
- A gateway that is frozen together with a worker marks its rows, unless the whole cluster is on that machine.
- Reads with `assuming`, and those of a client that was idle, are no longer stale beside a fresh copy.
- When most copies are slow or stale, clients repeat at most 5% of their reads, and take marked rows in place of refusals.
- A copy skips its rest while reads wait for it to reach the position of a lost one.
- A healthy cluster no longer marks the first reads of a forked child, or of a new client that has relays or over 32 workers.
- Callers take turns at `assuming`, `edges` and `features`, so one's backlog no longer starves the others.
- Many clients no longer overwhelm a large cluster's workers by going round slow relays.
- Reads with `assuming` are counted in the metrics.
- Workers verify every part of their snapshots in S3, and replace a snapshot with a part that is rotten, archived or unreadable.
- A whole copy caches its snapshot once its disk has room again, or after the cache was deleted.
- The log drops the key of a snapshot in S3 as soon as that is replaced, even if the bucket refuses deletes.
- A resize to four or more replicas gets its first snapshot.
- A bucket that refuses deletes no longer fails `resize`, `rollout`, `up` or `init`.
- While a worker is away, the log keeps what snapshots cover for 100 s, and no longer for 200.
- A save keeps ahead of a growing graph, and hurries while the log's disks are filling.
- The log leaves room for a burst of refused writes, and a small snapshot that frees the log may use its reserve.
- Losing a whole copy no longer stops writes by moving its snapshot to a log node.
- The memory of `backup` and `rollout --graph` no longer grows with the log since the last snapshot.
- Thousands of processes that start together get into the log. They used to give up on each handshake after 2 s, for ever.
- Peers that call a worker while it restores no longer take its core.
- A load outlasts one slow loader: builders back off, and ask loaders in different orders.
- `up` goes on with fewer processes if its compiler is killed for memory.
- A gateway that was paused answers the requests that came meanwhile on idle connections.
- A snapshot's copy that is sent again while it is scrubbed goes on counting.
- A named write that waits for its turn, such as a giant batch, is no longer refused because another write was.
- Under overload, refusals come sooner: answered appends count towards a write's 5 s, and held writes no longer poll.
- A worker that other programs starve stays at normal priority until they stop, where it went stale again every minute.
- In the lab, `glut` is the hard overload again. The milder one is `surplus`.

## 0.4.0

### Upgrading from 0.3.0

It needs an outage, and cannot be undone: see [Upgrades](../docs/upgrading.md). The data stays. From an earlier release, read the steps for those in between too.

| change | what to do |
|---|---|
| Reads have a new format, which carries the clock. | Upgrade clients together with the cluster. Their `seen` tokens still work. |
| `ReadResult` has a fifth field, `clocks`, so unpacking a result into four names fails. | Use its fields by name, or unpack `result[:4]`. |
| A worker keeps aggregators for the vertices that are used most, in up to 8% of its graph's memory. So it is full a little sooner. | If `status` says that a worker is near its limit, give it more memory first. |
| In the chart, a replica has one pod by default, and not two. `helm upgrade` keeps an existing replica's pods. | If you use `helm template` and relied on the default, first set `worker.replicas: [{number: 0, pods: 2}, {number: 1, pods: 2}]`. |
| With neither `--workers` nor `--replicas`, a new `up --ray` makes two whole copies if there is room for four. | Give `--replicas 1` for one. |
| If a lost replica was ahead of all others, reads of its slice wait for their next window. | Allow for that in reads' timeouts, or run three or more copies. |
| `node --role gateway` runs a process of about 40 MB on each core that it may use. | Give it `--cores 1` for the old size. |
| `plan` chooses `--cores` and `--memory` if they are left out, and recommends whole copies where those fit. | Give `--cores 1 --memory 4` for the machines that it used to assume. |

### Added and changed

- **[Edges have a time](../docs/time.md).** `Keep(within=..., latest=...)` expires old edges by a clock in the log, and counts only the latest neighbours.
  Times travel through both clients, `serve`, HTTP, files, both connectors and backups.
- `read(ids, assuming=...)` scores an event without saving it, and `graphtide replay` makes a training set of embeddings as of past moments.
- `clear_edges` removes an edge whatever its attributes. `edges` and `features` show what is stored.
- **[Replicas add reads](../docs/client.md#with-several-replicas).** Each answers a stable slice of the ids, and a bad one's slice is spread over the rest.
- The HTTP gateway is faster, and can use several cores. `/metrics` has histograms of reads, writes and freshness.
- Two recipes on data with times: `examples/movies.py` and `examples/fraud.py`.
- A worker that stalls again and again is named by `status`, and replaced by a spare.
- Kernels are compiled on all cores, and `graphtide compile` does that [ahead of time](../docs/running.md#compiling). The image is built with it.
- Snapshots and dumps use the time that windows leave, so large ones end far sooner.
- A sharded worker needs a fifth less memory among 950, and restores faster. If it is nearly full, it may answer no reads during a very large window.

## 0.3.0

### Upgrading from 0.2.0

It needs an outage, and cannot be undone: see [Upgrades](../docs/upgrading.md). The data stays. From an earlier release, read the steps for 0.2.0 too.

| change | what to do |
|---|---|
| With an `adj_t` in its example, `export` refuses a model that asks which form it was given, or that has its own `message_and_aggregate`, or a `message` that PyG then skips. | Give the example an `edge_index`. |
| `export` refuses a model whose path or constants depend on its precision, or that takes a float32 weight as a NumPy array. | Export `model.double()`. |
| The log is no longer limited to 16 GiB. It may fill its disk, down to the room that is kept free. | Give it a volume of its own, if other programs need that disk. |
| A batch that sets or removes vertices with over 1M arcs together [waits its turn](../docs/log.md#pacing), up to its `timeout`. | Send such changes in batches of their own. |
| `/readyz` is `up` while the gateway reaches the log, even if a partition has no worker. | Alert on `graphtide_lag_seconds` for that. |
| A replica of one worker keeps its snapshot on its own disk too, unencrypted, even with S3. A dump's copy goes to that disk. | Protect and size workers' disks for that. |
| The chart's init job outlives an upgrade, and its name ends in a hash. | Find it by the label `app.kubernetes.io/component=init`. Set `init.skip: true` if you run `init` yourself, or have deleted its volume. |
| A load for one worker reads its Parquet files three times. | Leave them unchanged until it ends. If one changes, the load fails and names it. |

### Added and changed

- **One worker holds 300M vertices and 6B edges.** A window costs what it changes, and uses all cores. [Performance](../docs/performance.md) has the figures.
- Snapshots have each edge once, and are written straight from the graph. Saves, fetches and repairs resume, and a whole copy restarts from its own disk.
- Graphs are loaded and restored on all cores, within the worker's memory. A large whole copy keeps [a far smaller reserve](../docs/memory.md).
- `up`, `init`, `dump`, `verify`, `resize` and `rollout` show progress, and their timeouts count from the last progress.
- Under overload, writes are paced at the workers' rate.
- `status` and `/metrics` show the snapshots' age, and a cluster is not healthy while saves fail.
- In the chart, each replica may have its own storage, cores, memory and placement, and large numbers in `env` keep their digits.
- Fixed: refused deletes, throttling, slow listings and folder markers in S3; a missed cgroup v1 limit on a parent; an array that was copied with no memory set aside.

### Was your data harmed?

- If `export` now refuses a model that it accepted, that model's embeddings may have been wrong, above all at large hubs. Export your models again to find out.
- The id of a removed vertex that had been split among workers stayed in snapshots for some minutes. Later snapshots do not have it.

## 0.2.0

### Upgrading from `7adf3aaf`

**It needs an outage, and cannot be undone.** Make a backup, stop the cluster, start it on this release, and restart its clients on it too. The data stays.
[Upgrades](../docs/upgrading.md) has the steps, and the way back. Afterwards **make a new backup,** since older ones hold no writers' sequences, and **export your models again.**

Most of what follows refuses input that used to be misread. Each refusal names its cause and the step below.

| clusters | what to do |
|---|---|
| The log no longer runs on your own NATS servers, where one lost disk could lose acknowledged writes. | [Restore a backup on log nodes](../docs/deployment.md). |
| A cluster that is not on loopback needs TLS. | [Turn it on](../docs/security.md#encryption), or give `--plaintext`. |
| A copied cluster folder is refused, also by `connect`. | Give its first `up` `--copy`, or after a move to another disk `--moved`. To connect from elsewhere, hand out `client.json` or a token. |
| A restore on a fleet needs a new token. | Run `graphtide token`, restart every node with it, and hand out the new tokens. |
| A restore keeps the writers' sequences. A writer that begins again from 0 has its batches taken for repeats. | Go on from its last sequence, or run `graphtide writers forget --erase NAME` after the restore. |
| A backup, or a folder from `save_graph`, loads only with all its files. A `--graph` with no data is refused. | Copy `backup.json` or `saved.json` too. Give `--unchecked` for a backup that you changed, or one of `3266c08` or earlier. |
| `up --graph` on an existing cluster fails if the folder has changed. | Leave `--graph` out. |
| `rollout --new-tables` is gone. `ingest` refuses the saved rows of another training. | Use [`rollout --graph`](../docs/retraining.md#a-model-with-embedding-tables), which switches weights and tables at once. |
| A model with an embedding table starts only on rows that are known to be its own. | In Parquet files of your own, keep the metadata of `save_graph`'s. |
| Snapshots in S3 are encrypted, with keys that only the log has. | Nothing. [Delete those that earlier releases left behind](../docs/snapshots.md#snapshots-that-stay-in-s3). |
| `down` cannot stop a running cluster of `86ecb11`, and clients from before `32cb6ec` can no longer go on reading. | Stop them with their own release. |

| models | what to do |
|---|---|
| `export` takes only code that has [one path in eval mode](../docs/export.md#one-path-in-eval-mode): no random draws, caught errors, counters, caches, threads, changes to weights, or decisions by the graph's size. | Put such code under `if self.training`, or pass `method=`. |
| A model's own code may not use `EdgeIndex`, or clamp only for an `adj_t`. | Use the plain tensor, and give the example an `edge_index`. |
| It serves what calling the model returns. | A `GAE` that overrides only `encode`, or a decoder that mixes rows or gives several numbers for a pair, needs `method=`. If the embeddings depend on an optional `y` or mask, give `omit=`. |
| A model's file with metadata that is not understood is refused. | Remove the key that the error names. It never had an effect. |
| A removal finds an [undirected edge](../docs/models.md#direction) in either order. An older file that was exported without an example counts as undirected too. | Export such a file again before you start or restore a cluster on it, if (a, b) and (b, a) are different edges. A running cluster without types keeps the old rule until it is restored from a backup. |
| A number of an embedding that is too large for float32 is infinity, or `null` in JSON. | Nothing. It used to be clamped. |

| files | what to do |
|---|---|
| A row is refused if [another column marks it as deleted](../docs/data.md#unused-columns). | Give the rows an `op`, filter them, or `--ignore` the column, as a signed network's `sign` needs. |
| `id` no longer stands for an edge's `src`. Names match in any letter case. | Rename the column, or use `--column` and `--ignore`. |
| `--graph` refuses Delta, Iceberg and Hudi tables, unfinished jobs, and files or tables that it would have passed over. | [Export plain files](../docs/data.md#loading-a-graph), or move the others away. |
| A list that has every undirected edge both ways is loaded once by `--graph`, and refused by `ingest`. Both refuse one that has most of them both ways. | Keep `src <= dst`, or add a column `op` if each row is an edge. |
| The recipe for ids that are strings gives 56 bits, which models with types need. | A graph that was made with the old recipe must keep it. |
| `ingest` refuses an empty `.parquet` file, and `dump` a name such as `.csv`. | Check the file, or its name. |

| connectors | what to do |
|---|---|
| A new source of edges is refused until its mapping [names the others](../docs/connectors.md#several-sources). `apply_again` and `backfill` are gone. | Delete those two, and add the `beside = [...]` that the refusal prints. Sources that have begun go on. |
| [Debezium](../docs/kafka.md#debezium) is followed by key. Edges need `key = [...]` and a lasting folder for their state, and cannot have `start = "committed"`. | Follow an edges' topic from its beginning into an empty cluster, with a new `group.id`. The old graph may hold the errors below. |
| Debezium's vertices must have their id as the whole key, and cannot have `on_delete = "remove_vertex"`. A second snapshot, a new partition or a changed key stops it. | Topics that are keyed by id go on. Give each Debezium connector its own topic, and `skipped.operations=none`. [The message](../docs/kafka.md#when-it-stops) says what else to do. |
| Brokers must give topic ids, as Kafka does from 2.8. | Upgrade them. |
| A topic is known by its name and id, and not by a group. Its mapping is fixed after its first record. | Start each old connector once with its group and mapping unchanged. For another mapping, or a topic that was made again, give an `alias`. |
| `auto.offset.reset` is ignored. A trimmed topic stops a first start, and so does `start = "committed"` with no offset. | Give the `accept_loss` that the message names, or set the offsets. |
| Plain edges stop at a record that has Kafka Connect's key or Debezium's headers, since a flattened update would add a second edge. | Keep Debezium's envelope. If every record is a new row, give `inserts_only = true`. |
| `writers forget --erase` no longer lets a Kafka partition be read again. | Give the topic an `alias`. |
| A record or an edge's row that is marked as deleted is refused. | List columns that mean something else in `ignore = [...]`. |
| An old PostgreSQL slot stops if an unmapped table inherits from a mapped one. | Give `table = "ONLY parent"`. |
| A client cannot use a connector's writer name. New ones are `kafka/TOPIC/PARTITION`. | Give the program another name. |

### Added and changed

- An arc takes about 5 bytes of a worker's memory, where it took 12, and a worker is no longer limited to about a billion of them. Windows take about a tenth longer, and filling the lists from a snapshot two to three times as long.
- `ingest` and `--graph` read [CSV, TSV and edge lists](../docs/data.md#csv-and-edge-lists), compressed or not, and cast ordinary types of column. `up` and `init` print what they loaded.
- A backup holds its writers' sequences and bookmarks, so after a restore `ingest` and repeated writes double nothing.
- Removals that find no edge are counted, in `status` and in `graphtide_missed_removals_total`.
- A removed vertex's id is in no later snapshot, unless it was split. 0.3.0 fixed that.
- A client that has just connected gets no old rows unmarked from a worker that was [frozen with its clocks](../docs/guarantees.md#frozen-clocks). For that, an open client asks the log a small question every few seconds, and under load `connect` waits for the workers' lag, up to 2 s.
- A snapshot's own bytes are checked before it is saved.
- Read and write tokens can no longer fetch the model's weights.
- Reads that wait at a gateway no longer keep others out. Large ones may get 503 before their timeout.
- Clusters start on conda-forge's Python.
- [The lab](../lab/README.md) has the large rig and the yardstick in C, and has taken in `benchmarks/` and `checks/`. `graphtide-lab chaos` is its one checker, and cannot judge a history that 0.1.0 recorded.

### Was your data harmed?

These bugs could change a graph or its embeddings with no error. An upgrade does not undo that. A [backup](../docs/backups.md) is plain Parquet, which you can compare with your source.

| if with `7adf3aaf` or earlier you | it may have | what to do |
|---|---|---|
| took edges from Debezium, followed flattened Debezium records, changed a Kafka mapping, began on a trimmed topic, or set `auto.offset.reset` | doubled edges, kept deleted ones, or missed changes | Fill a new cluster. |
| loaded or ingested a table of changes, a Delta table, a folder with `nodes/`, an undirected list with both directions, or edges with `id` and no `src` | added what was deleted, doubled edges, or left rows out | Load it again into a new cluster. |
| followed tables that you had also loaded, or ingested a file again after a restore | doubled edges | Count each edge's copies in a backup. |
| removed an undirected edge in the order in which it was not saved | kept the edge | Compare a backup with your source. |
| used `rollout --new-tables` | served new weights on old rows | Run `rollout` with the serving model and its `--graph`. |
| exported a model with chance, state or a fallback in it, a `GAE` with its own `forward`, or rows that it changes or reorders after its last convolution | served another computation | Export it again. |
| connected through a copy of a cluster's folder | written to the original | Check the original. |
| ran your own NATS servers, and one came back with an old or empty disk | lost acknowledged writes | Compare a backup with your source. |
| ran a fleet without TLS | sent the admin token in the clear | Turning TLS on replaces it. |

## 0.1.0

### Upgrading from `4293658` or earlier

The steps above apply, and these too.

- Let the nodes reach a fourth port of each log node. Its server has moved there, behind [a proxy](../docs/security.md#the-logs-proxies) for readers and writers.
- A token that could be guessed is refused. Give such a fleet [a new one](../docs/security.md#changing-the-tokens).
- An encrypted cluster's gateway needs TLS 1.3 of its callers. If Python has OpenSSL built in, its workers [need the system's `libssl`](../docs/security.md#encryption).
- Workers keep [a reserve](../docs/memory.md), so the same limit on memory may admit a smaller graph.
  `graphtide_fullness_ratio{limit="memory"}` includes the reserve, warns at 0.85 and refuses at 0.95: change your alerts.
- `pip install .` installs only [the client](../docs/client.md#installing). Servers and commands need `pip install '.[server]'`.
- `ingest` [refuses a file that was moved or copied](../docs/data.md#ingest), unless it is given a `--writer`. Before you move a file that was ingested, run `ingest` on it once more where it is.
- A table of edges with a column that [looks meant for the model](../docs/types.md), such as `weight`, is refused. It used to be ignored.
- A PostgreSQL connector compares its tables once after the upgrade, and [after each migration](../docs/connectors.md#migrations).
- With two replicas that disagree, [neither gives rows](../docs/operations.md#replicas-that-disagree) until an operator acts.
- `up`, `rotate-tokens`, `resize` and `rollout` give up after `--timeout` while another command holds the cluster's folder.
- A client that outlives its cluster gets `AnotherCluster`, and `init` refuses options that differ from the cluster's.
- Of a vertex's self loops, a weighted GCN takes [the heaviest](../docs/models.md#direction). Older model files, other than a plain GraphSAGE's, may give embeddings that differ in their last bits.

| was | is |
|---|---|
| `graphtide bench`, `bench-fleet`, `chaos`, `demo`, `rated`, `simulate` and `soak` | the same under `graphtide-lab`, a package of its own in `lab/` |
| `node --seat`, and `GRAPHTIDE_SEAT` | `--assignment`, and `GRAPHTIDE_ASSIGNMENT`. The old variable is ignored. |
| `up --keeper` and `--no-keeper`, and the node `keeper` in `status` | `--watchdog` and `--no-watchdog`, and `watchdog` |
| the metric `graphtide_spread_vertices` | `graphtide_split_vertices` |
| a worker's `seat`, `generation` and `counters.spread` in `status --json` | `assignment`, `epoch` and `counters.split` |
| `spread_vertices` in the status page's JSON | `split_vertices` |

What `import graphtide` exported is still there. Most of the modules beneath it have moved.

### Was your data harmed?

These bugs are those of `4293658` and earlier. [The journal](bugs/README.md) has each.

| if you ever | it may have | to check |
|---|---|---|
| gave a log node an old or damaged disk while another was away | lost acknowledged writes | Compare a [backup](../docs/backups.md), which is plain Parquet, with your source. |
| ran `init` again with other options, or restored while old workers ran | skipped batches, or overwritten the restored graph | The same. |
| loaded a graph with overlapping files, ingested a moved file, or repeated an HTTP write after `Overloaded` | doubled edges | Count each edge's copies in a backup. |
| followed PostgreSQL through a migration, or Kafka through a remade, trimmed or compacted topic | missed changes | A PostgreSQL connector compares its tables once after this upgrade. For Kafka, compare a backup. |
| gave a connector a new slot or group, or followed Debezium through one of its own crashes | doubled edges | Count each edge's copies in a backup. |
| had Debezium take a second or an incremental snapshot, or put a broker back to an older disk | doubled edges, or missed changes | Compare a backup with the table. |
| deleted, moved or replaced the rows of vertices under a connector, or mapped a table that others inherit from | zeroed or removed a vertex that has a row, or vertex 0, or left rows out | Compare a backup with the tables. |
| started a copy of a cluster's folder | saved the original's writes in the copy alone | Compare a backup of the original with your source. |
| piped several Parquet files to one `ingest`, or gave it a dataset that was partitioned by `op` or `kind` | applied only the first, added edges that were to be removed, or lost their kinds | Compare a backup with the files. |
| restored a backup that had been copied, was made during a rollout, or was given to loaders without `--model` | served part of the graph, or the wrong model | Compare the copy's files with the original's, and some rows with the model's own output. |
| had an audit find that replicas differ | spread the wrong graph to the others in a snapshot | Compare a backup's features with your source. |
| exported a model, saved its graph, or served a graph with a model that was exported from another example | served another computation, or part of the graph | Export and save again, and compare some rows with the model's own output. |
| shared an S3 prefix, or retired machines after a rollout | deleted the only snapshots | Before you stop the old release, make a backup. If that fails, do not restart the workers: they have the only copy. |
| gave the read or write token to someone you do not trust | let them change the registry | [Change the tokens](../docs/security.md#changing-the-tokens). |
| ran a cluster from before `4293658` after the tests, as the same user | used [a wrong kernel](a-poisoned-cache.md), which dropped updates | Load its data again. |
