# A rollout undoes a category if no two vertices share one

**How it shows.** A vertex is given another category's row. In the old or the new training, every vertex happens to have a category of its own, as is likely only in a small type. `rollout --graph` puts the saved category back, with status 0. 0.8.0 did so too.

**Found by.** The tester of the last fixes.

**Cause.** Such an integer looks just like an id, whose rows a rollout is meant to replace.

**What was tried.** `23f8bfba` refused if only one of the two files listed categories. That [stopped nightly rollouts of ids](nightly_rollout_is_refused_once_two_ids_share_a_row.md) whenever two of them shared the row for unknown ids, and was undone.
It also missed the case in which neither training has a shared row. Comparing rows if only the old file has a list would close a part, and stop some of those rollouts again.

**Fix.** Every integer is a category unless it is [declared](../declared-identities.md) with `identity=`.

**Test.** `test_integers_that_all_differ_in_a_training_are_still_categories` in `tests/pyg/test_integer_features.py`.
