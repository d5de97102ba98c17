# Export served models that treat the pieces of a `split` differently (partly open)

**How it showed.** Models that joined their pieces in another order, gave them to three heads in turn, or counted those that were not empty, were
exported. At 3,500 vertices the file computed something else. So it was with a loop over slices.

**Found by.** A tester of export, in attacking [the fix for such loops](bug-export_refuses_sizes_that_leave_torch.md).

**Cause.** A trial's rows fit in one piece, and the other pieces that it was given were empty.

**Fix.** The model is also run with its rows in seven pieces, and must give the same embeddings. If it returns only scores, those are the rows that its decoder picks from.
If it fails with smaller pieces, it is run on a graph with seven of the size that it asks for, and is refused if that is too large to try.
It is run once more with one row in its last piece, which `if len(piece) > 1` before a batch norm would spare. A second tester found that.
A piece's place from `enumerate`, and the length of a list of pieces, are followed as sizes are.

**Test.** The cases of `test_a_decision_that_no_trial_crosses_is_refused` that expect "how many pieces", and
`test_pieces_that_are_joined_in_another_order_are_refused_before_a_decoder_too`, in `tests/pyg/test_decisions.py`.

**Cost.** Two or three more calls of a model that splits, for each way through its branches.

**Still open.** A model can count its pieces in some other way, as with `n += 1`, `zip` or `pieces[200:]`, and treat only a late one differently. The trials show the first seven and the hundredth.
Python's own integers cannot be followed, and a graph can have millions of pieces, which no trial can afford. Refusing every `split` of rows would close this, and refuse many models that are served rightly.
`test_a_model_that_counts_its_pieces_by_itself_is_refused` is expected to fail.
