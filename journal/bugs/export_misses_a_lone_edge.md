# Export missed what `squeeze` does on a graph with one edge

**How it showed.** A model that multiplied its rows by `edge_index[0].squeeze().dim()` was exported. On a graph with one edge it gives zeros, and the file does not. It was written for the purpose.

**Found by.** A tester of [the fix for a piece with one row](export_sees_only_one_piece.md).

**Cause.** The number of axes was taken to be the same for every graph, and no trial has just one edge.

**Fix.** A model whose own code squeezes what is as long as the edges, and that returns its embeddings, is run with one edge too. It must raise, or give what the file does.

**Test.** `test_a_model_that_squeezes_a_lone_edge_away_is_refused_if_that_matters`, in `tests/pyg/test_decisions.py`.

**Cost.** One more call of such a model, and one for each type of edge if there are several.
