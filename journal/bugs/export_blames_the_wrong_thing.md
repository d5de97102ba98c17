# Three refusals of `export` blamed the wrong thing

None served a wrong row. Each told the user to change something that was already right.

| the example | the refusal blamed | cause | now |
|---|---|---|---|
| `GCNConv(improved=True)` with an `adj_t` without weights | chance, or the order of edges | An `adj_t` is traced as an `edge_index`, for which PyG ignores `improved` unless there are weights. | The trace gives it weights of 1, and it is served. |
| integers of each vertex, fetched by `edge_index[0]` | a change to `edge_index` | Indexing anything but rows by edges had one message. | The refusal names the integers. |
| a type without vertices | the model's dtype | Such an example is checked on a trial graph, of which the engine was given fewer vertices than the model. A label of that type, or another type's table, broke the trial itself. | It is served. If that type's own features are integers or a table, the refusal names the type. |

**Tests.** `tests/pyg/test_unusual_examples.py`.
