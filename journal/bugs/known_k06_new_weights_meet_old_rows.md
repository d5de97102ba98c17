# New weights were served on a row of the old embedding table

**How it showed.** A client that had connected under the old model set a row just after the handover of `rollout --graph`. It was acknowledged, and reads had the new weights on that row, unmarked.

**Found by.** The review of known bugs, and the tester of the operator's tools.

**Cause.** A batch named no table. The command could only look at the log afterwards.

**Fix.** A claim names the tables that its writer knows, if its batch has a row of one. The sequencer compares them with the topology's, after it has looked for a repeat.

| trigger | what stops it |
|---|---|
| a row between the command's last look and the handover | The command puts a fence in the log, and looks up to there. Behind it rows wait until the sequencer has a topology in which that layout no longer joins. Cuts and checkpoints carry the fence. |
| an old row after the handover, from either client | A client names the cluster's first tables unless it is given others, whenever it connected. |
| a new row while the old replicas still answer | It waits until they are gone. A cut also says which are, so a worker that has not heard stops before it. |
| an `ingest` batch that was checked, and then held up | It names the first tables, those of `--tables`, or those that its file records. |
| `ingest` of a 0.1.0 backup | The model beside its files is asked. |
| an Arrow table read from an old saved graph | Its metadata is compared, in the clients and the gateway. |
| HTTP, and connectors | They name the cluster's first tables unless told otherwise. A request has no beginning that dates its rows, and a restarted connector finds the old rows in its source again. |

**The last two triggers.** Up to 0.9.0, a client or `ingest` that began after the rollout was believed, and a vertex that had been removed before it got the folder's row again.
Both are now [declared](../declared-identities.md): such a writer must be given the new tables' name, also for rows in `assuming`, and a vertex that the cluster lacks gets a row only with `--add-vertices`.

**Tests.** `tests/log/sequencer/test_tables.py`, `tests/cluster/test_table_writers.py`, and `test_a_vertex_without_features_or_edges_gets_a_row_only_on_request` in `tests/cluster/test_table_rollout.py`.

**Cost.** Claims, outcomes, cuts and checkpoints have more fields. A writer to a model with tables decodes each batch that sets features once more; that was not timed. Rows wait for about 5 s in a rollout,
and after a command that was killed then, until the next. Writers of rows must be given the new name after each retraining.

**Options.** The topology alone, without a fence, lags at the sequencer. A fence from the command's start would spare the rollout its failure, but refuse rows for minutes.
Pinning an HTTP connection as a client is pinned protects nobody who reconnects. Knowing old rows by their values needs every past table, and misses those that a writer has computed.
