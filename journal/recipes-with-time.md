# Two recipes with time, and what a user's trial of it found

**The problem.** `keep`, `assuming` and `replay` had no worked use from training to serving, and nobody had tried them from the docs alone.

## The recipes

[`examples/README.md`](../examples/README.md) has the results of three seeds. Each model is the first that was tried.

| choice | the other option | why |
|---|---|---|
| `replay` trains a scorer on a fixed graph model. | Train the graph model on it. | Its output has no gradients. |
| Three stretches of time: to train, to replay and to serve. | Replay the stretch that trained the model. | The scorer would learn from embeddings that had already seen their answers. |
| Nightly embeddings get their own scorer. | Feed them to the fresh one. | That would measure a mismatch, and not staleness. It costs one more set of queries. |
| A made-up fraud copies a random payment of that day. | Invent amounts and stores. | Those would give it away without any graph. |
| `recbole` is installed with `--no-deps`. | List it among the extras. | It wants Ray 2.6.3 or older. Only one file of it is read. |

**The fraud model loses to a rule of three lines,** by 3 to 7 points of average precision. The rule was written with knowledge of the thefts, and counts by age within the window, which a served model cannot.
A second type of edge with `within` of one day would give the model that, and was not tried.

The tests run the same scripts on less: 100 steps and 2,000 ratings gave 10.9% fresh, 5.5% nightly and 7.3% for the rule. With 60 steps, 30 days replayed and 4 served,
fraud gave 44.5% assuming, 36.1% fresh, 26.9% nightly and 71.2% for the rule, on only 46 frauds. They took 40 and 52 s on a busy machine.

## Three limits that were weighed, and kept

| limit | the alternative | why not |
|---|---|---|
| With `latest`, `ChebConv` and `DirGNNConv` are refused. `within` serves both. | Let each end choose its own k. | PyG on the arcs that count gives a sender all the arcs that its receivers chose, which may be millions. The alternative would compute something else. The exact way needs every choice sent back to the sender's worker, and is not built. |
| A self loop is one arc if the example lists its loops once. | Always two. | `serve` would no longer reproduce the model's own output on that example. |
| A followed table's row with a null time is a bad record. | Give it the clock's time. | Its deletion would take the oldest copy, which may be another row's. Files, data frames and plain topics do give a null the default. |

## The trial

A reference of 150 lines was written on PyG from the promises alone. It agreed with `serve`, both clients, HTTP, `ingest`, both connectors and `replay`, and through resizes, a restart, a rollout and a restore.
The models were a typed one with five relations and attributes, weighted GCN, GAT of three layers, R-GCN and plain GraphSAGE, though not each on every path.
It also agreed on a vertex of 200,000 edges that 17 workers had split, and on sampled reads with `assuming` while two writers sent 4,000 to 8,000 updates a second under a real clock.

No embedding was wrong. The bugs were all in input and output: [a replaced file](bugs/replay_replaces_a_file_of_events.md), [the queries' columns](bugs/replay_changes_the_queries_columns.md) and [forms of time](bugs/times_as_people_give_them.md).
