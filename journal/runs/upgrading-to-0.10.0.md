# Upgrading to 0.10.0

From 0.9.0 (`61a93650`) to `87d60484`, on four crowded cores, so no time is reported. No wrong embedding, and no lost or doubled update, was found.

## What the tests cover

- Recorded clusters of `4293658` (log 4, snapshot 4) and `7adf3aaf` (log 7, snapshot 5) are opened, and a recorded backup is restored.
- For the other log formats, and for snapshots 6 and 7, we found comparisons of recorded structs and imitations of old clusters, but no bytes that such a release wrote.
- `runners.upgrade` runs a real release, with the default model only. No test runs it. `test_migrations.py` is about PostgreSQL's schemas.

The runs below add the others.

## Clusters of every earlier format

Each old build was taken from the history, and ran on today's dependencies: `86ecb11`, `ea0779a`, `32cb6ec`, `3266c08`, `8dc54b33`, `b777268c`, `cd57590f`, `161f4f5b`, `a28b2471` and `ec24e35a`.
It made a cluster of two workers with the default model, took batches, made a backup, took more, and was stopped. The new release opened it, gave 8 repeats their first positions, took new writes, passed `verify`, and wrote a backup with exactly the right edges and features.
Then the old backup was restored by the new release, and the new backup by the old. **All ten passed,** with every row within 1.5e-6 of PyG in float64.

`86ecb11` failed at first, since our shell had set `GRAPHTIDE_CORES` to another number than the cluster's. The refusal said so.

## Clusters of 0.9.0

Each began with 3,000 vertices of each type and about 20,000 edges, and took batches of about 490 updates, also after its backup. Every row was compared with PyG in float64, and the backup's edges and features with plain Python's.

| model | cluster | largest error | edges at the end, all equal |
|---|---|---|---|
| GAT, width 128, 4 heads | 2 replicas, TLS | 6.0e-8 | 22,088 |
| undirected GraphSAGE, width 128 | 2 replicas of 2 workers | 8.6e-7 | 21,182 |
| typed GraphSAGE with `within` and `latest` | 2 workers, a manual clock | 1.4e-6 | 20,316 |

- In all three, 8 repeated batches of a named writer applied nothing, `verify` passed, `status` was healthy, and 0.9.0 restored the new backup with right rows.
- In the first two, repeats returned their first positions. An automatic writer of 0.9.0 stayed connected and got `OutcomeUnknown`. The new client repeated that batch and the one before, and each was applied once.
- The second also restarted, refused 0.9.0's `up` by naming both formats, and had its old backup restored by the new release.
- The first and the third failed at the first try: we had skipped `graphtide compile`, and `up` gave up after 300 s while the workers compiled. After `compile`, the first was run afresh, and the third went on in the same folder.
- A model with an embedding table was upgraded without writes. The 50 rows that we read were right, also after a `rollout --graph` of a new export. A write of `x` alone was accepted.

**`ingest`.** Twelve inputs of 6,000 rows were killed under 0.9.0 and resumed: Parquet, CSV, gzip, JSON lines, edge lists, a pipe, and files with unused columns. Each row was applied once.
The one extra edge among 72,202 was ours: we read "correct the graph" as writing the grown line by hand, and `--accept-grown-line` then applied it too.

**PostgreSQL 15.** Five slots with times began under 0.9.0, two of them with `remove_vertex`. Four went on, and one was forgotten. All 5,546 edges and all features equalled the tables', with a row that 0.9.0 had set aside and that was then updated.
**0.9.0 refused that cluster's backup,** for that row's time, which is over a day ahead. The new release restored it.

## The steps

The refusal appeared and the step cured it for: an unused column of a frame, `--finished`, a grown line, `--set` for a copy, undirected edges from a live stream, a growing file and before a pipe, `accept_old_slot`, `remove_vertex` without keys, `sources forget`, `tables=` after a rollout, and `--add-vertices`. The event trigger's command ran.
With `--ignore '*'` and a column `kind`, the step cures a begun file, but **the refusal does not name the cause,** and suggests a new `--writer`.

`identity=` cured its refusal too. A cluster with a category in `x` refused `x` alone after a rollout, and took it after a restore, as the step says.

So did `accept-clock`, `--removals` for a cluster of 0.4.0, and `time = false` for a Kafka topic that 0.9.0 had begun, whose 400 edges were each there once.
A fleet of five `graphtide node`s with TLS and two replicas was upgraded too. A repeat got its first position, rows were within 1.4e-6, and `verify` passed.

Not tried: the other steps under *Models*, Debezium, Feast and PostgreSQL 18.

## The manual of 0.9.0

All 40 runnable blocks of its README and docs ran without an error, and the commands and options in all its blocks exist. Five outputs differ: "1 row" for "1 rows" twice, two answers over HTTP that now have `source_lag`, and 108.2 GiB for 107.8 in `plan`.
With little training, its `movies.py` and `groceries.py` ran. Its `fraud.py` is refused, since it gives `replay` an unused column, and the refusal names the option.

## Installing

Into new venvs, from a wheel and from a git URL: `pip check`, the README's first result, and a cluster with a write, reads, a restart, a repeat and `verify` all passed. The wheel has all 766 files of `src/`. Both used a kernels' cache that was partly copied from the checkout.

## What changed

Only [the page on upgrading](../../docs/upgrading.md). It now says that unused columns are refused by `replay`, `--graph`, the client and HTTP too, what to undo of a grown line, what stops a backup from going back, and that the lab's small benchmarks are gone.
