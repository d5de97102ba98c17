# Export served a model without its head, its hooks or an argument

**How it showed.** In 13 cases the embeddings differed from the model's own output on its own example.

**Found by.** The review of `4293658`.

**Cause.** Export compared only with a traced copy in float64, and skipped a large example. The copy lost hooks, its lambdas saw
the original in training mode, and defaults that depend on the dtype changed. Optional arguments were dropped, and anything made
of two slices was taken for a decoder.

**Fix.** The original is in eval mode while export runs, and is then restored. Hooks, epsilons and arguments are kept, and a
decoder must combine pairs. Last, the model itself runs on its example, and is compared with the engine. Where they differ, it
runs again with noise in every operation, to tell rounding from another computation.

**Test.** `tests/pyg/test_own_output.py`, from `test_the_model_is_served_as_it_computes_and_not_as_a_copy_would` to
`test_the_model_and_its_data_are_left_as_they_were`.

**Cost.** Export runs the model and the engine once more, on at most 33 million numbers of messages. An integer `x` that is
changed at the same width before its cast is refused.
