# Attention on several workers gave wrong rows that lasted

**How it showed.** A GAT on two workers gave wrong embeddings, unmarked, for vertices that were read often, after an ordinary batch of features. One worker was exact.

**Found by.** The tester of the engine.

**Cause.** Attention's aggregates depend on the receiver's own row, so a vertex that keeps them is scanned when that changes. Those vertices were chosen before the exchange.
That is right for hubs, whose rows the layer before has computed by then. But a vertex may be cached in one layer only, and among peers most other rows are computed during the exchange.
Such a vertex kept the logits of its old query.

**Fix.** A layer with attention has the input rows of its cached vertices computed before its first delta, and streams only the others.

**Options.** Choosing again after the exchange would leave early deltas reading a query while another thread writes it.

**Why the simulator missed it.** Its trials of attention had slices of the real size, so no row was streamed. Those with small slices had no attention. And its small caches admitted the same vertices in every layer.
[Its new trials](../../lab/graphtide_lab/runners/simulator/readers.py) run every family with tiny slices, and with caches that differ by layer. With both this fix and that for
[reused slots](read_gives_another_vertexs_embedding.md) undone, 12 of 40 such trials of a GAT on two workers fail.

**Test.** `test_attention_follows_the_new_query_of_a_cached_vertex_whose_row_is_streamed` in `tests/dataflow/test_cache.py`. `tests/dataflow/test_readers.py` undoes this fix alone, and expects the simulator to catch it.

**Cost.** With attention on several workers, those rows are no longer computed while others are being sent. The scans that were wrongly left out are now done.
