# Export served models that treat the pieces of a `split` differently

**How it showed.** Models that joined their pieces in another order, gave them to three heads in turn, or counted those that were not empty, were
exported. At 3,500 vertices the file computed something else. So it was with a loop over slices.

**Found by.** A tester of export, in attacking [the fix for such loops](bug-export_refuses_sizes_that_leave_torch.md).

**Cause.** A trial's rows fit in one piece, and the other pieces that it was given were empty.

**Fix.** The model is also run with its rows in seven pieces, and must give the same embeddings.

**Test.** The four cases of `test_a_decision_that_no_trial_crosses_is_refused` that expect "how many pieces", in `tests/pyg/test_decisions.py`.

**Cost.** One more call of a model that splits.

**Still open.** That shows nothing if the model fails with smaller pieces, or returns only a decoder's scores. No fix has been tried yet.
`test_pieces_that_are_joined_in_another_order_are_refused_before_a_decoder_too` is expected to fail.
