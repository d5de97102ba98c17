# Export served models that treat the pieces of a `split` differently

**How it showed.** Models that joined their pieces in another order, gave them to three heads in turn, or counted those that were not empty, were
exported. At 3,500 vertices the file computed something else. So it was with a loop over slices.

**Found by.** A tester of export, in attacking [the fix for such loops](export_refuses_sizes_that_leave_torch.md).

**Cause.** A trial's rows fit in one piece, and the other pieces that it was given were empty.

**Fix.** The model is also run with its rows in seven pieces, and must give the same embeddings. If it returns only scores, those are the rows that its decoder picks from.
If it fails with smaller pieces, it is run on a graph with seven of the size that it asks for, and is refused if that is too large to try.
It is run once more with one row in its last piece, which `if len(piece) > 1` before a batch norm would spare. A second tester found that.
A piece's place from `enumerate`, and the length of a list of pieces, are followed as sizes are.
A count by hand, as with `n += 1`, `zip` or `pieces[200:]`, cannot be followed. So the model is also run on 4,096 vertices in 2,048 pieces, of which only the last is traced.
In these runs `tqdm` is told their number, since a model that branched on a bar's `total` was served.

**Test.** The cases of `test_a_decision_that_no_trial_crosses_is_refused` that expect "how many pieces",
`test_a_model_that_counts_its_pieces_by_itself_is_refused` and `test_pieces_that_are_joined_in_another_order_are_refused_before_a_decoder_too`, in `tests/pyg/test_decisions.py`.

**Cost.** Three or four more calls of a model that splits, for each way through its branches. The one with 2,048 pieces takes a small model about a second.
Whatever else the model does for each piece, such as printing or collecting garbage, it does that often.

**What that left open.** A model can count its pieces by hand, and treat only one after the 2,048th differently. With pieces of 4,096 rows, that takes a graph of over 8 million.
Fewer are tried for a model that is over about 1,000 numbers wide, and none if it fails on pieces of two rows, or makes over 2^18 tensors of them.

No trial can close this. A model that zeroes its pieces from the nth on does just what a sound one does until then, and n can be beyond any trial. Nor can its count be watched,
since that may be inside one of Python's own iterators. Refusing every `split` of rows would close it, and refuse many models that are served rightly.
`test_so_is_one_that_minds_only_its_millionth_piece` was expected to fail.

**Closed.** Since then, [the gate](../one-path-in-eval-mode.md) refuses every `split` of vertices or edges and every loop over their number, and the trials above are deleted. The millionth piece is a case of `test_a_model_that_counts_its_pieces_by_itself_is_refused`.
