# Dropout under `to_hetero` got advice that did not work

**How it showed.** `F.dropout(x, training=self.training)` was refused, with the advice to write just that.

**Found by.** The review of `4293658`.

**Cause.** `to_hetero` traces the model once, and writes the flag into its code. So the dropout really is random in eval mode.

**Fix.** There the advice is a `torch.nn.Dropout` module, with which the trained weights still load.

**Test.** `test_the_advice_for_dropout_under_to_hetero_works` in `tests/pyg/test_own_output.py`.
