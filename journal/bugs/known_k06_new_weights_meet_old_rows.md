# New weights were served on a row of the old embedding table

**How it showed.** A client that had connected under the old model set a row just after the handover of `rollout --graph`. It was acknowledged, and reads had the new weights on that row, unmarked.

**Found by.** The review of known bugs, and the tester of the operator's tools.

**Cause.** A batch named no table. The command could only look at the log afterwards.

**Fix.** A claim names the tables that its writer knows, if its batch has a row of one. The sequencer compares them with the topology's, after it has looked for a repeat.

| trigger | what stops it |
|---|---|
| a row between the command's last look and the handover | The command puts a fence in the log, and looks up to there. Behind it rows wait until the sequencer has a topology in which that layout no longer joins. Cuts and checkpoints carry the fence. |
| an old row after the handover, from either client | A client names the tables that served when it connected, even once it has read the new model. |
| a new row while the old replicas still answer | It waits until they are gone. A cut also says which are, so a worker that has not heard stops before it. |
| an `ingest` batch that was checked, and then held up | It names the tables that it was checked against. |
| `ingest` of a 0.1.0 backup | The model beside its files is asked. |
| an Arrow table read from an old saved graph | Its metadata is compared, in the clients and the gateway. |
| HTTP, and connectors | They name the cluster's first tables unless told otherwise. A request has no beginning that dates its rows, and a restarted connector finds the old rows in its source again. |

**What no design can close.**
- A writer that begins after the rollout, or names the new tables, and sends bare numbers from the old training. Its requests are the same bytes as those of a writer whose new model has those numbers
  for a vertex, and op 2 must accept the latter. The same holds for rows in `assuming`, which are not checked.
- A vertex that was removed before the command began gets the folder's row. Take one history in which it was removed, and one in which it never existed. The contract lets no later snapshot hold its id,
  so once the log is trimmed both clusters hold the same. In the second, the folder's vertex is new and must get its row. That row is of the model that serves, so no read mixes two trainings.
  A cluster could record that it once had all ids below some number, and so know most removed ones without holding them. That was not built, since it would still guess:
  a saved graph's ids are row numbers, so the folder has a removed id both if it is out of date and if the training has brought that vertex back. The manual gives the second its row.
  A removal while the command runs is in the log, and is now respected.

**Tests.** `tests/log/sequencer/test_tables.py` and `tests/cluster/test_table_writers.py`, which has an expected failure for each of those two.

**Cost.** Claims, outcomes, cuts and checkpoints have more fields. A writer to a model with tables decodes each batch that sets features once more; that was not timed. Rows wait for about 5 s in a rollout,
and after a command that was killed then, until the next. HTTP callers and connectors that write rows must be changed after each retraining.

**Options.** The topology alone, without a fence, lags at the sequencer. A fence from the command's start would spare the rollout its failure, but refuse rows for minutes.
Pinning an HTTP connection as a client is pinned protects nobody who reconnects. Knowing old rows by their values needs every past table, and misses those that a writer has computed.
