# `save_graph` wrote an integer `x` as it had been at the export

**How it showed.** A model that casts an integer `x` was exported. Then `x` was changed in place, and the graph was saved. It had the old features, with no error.
So did one whose features were a `one_hot` of `x`, or rows of a table that other integers look up.

**Found by.** Reading the code.

**Cause.** Such features are remembered as tables, for as long as the example's tensors live. Nothing noticed that their numbers had changed.

**Fix.** The export also remembers a digest of each tensor of integers that the model made features of. If one has changed, an `x` that is only cast is written
as it is now. Anything else would take the model, so it is refused with that advice.

**Test.** `test_an_integer_x_that_is_only_cast_is_saved_as_it_is_now` and the next two, in `tests/pyg/test_conventions.py`.

**Cost.** Those tensors are hashed by `export` and by `save_graph`.
