# A failed `init` left its split list to the next

**How it showed.** A first snapshot of a typed graph, built with a listed id of no type, failed the check that every worker makes before it loads one. So the cluster could never serve.

**Found by.** Reading the code.

**Cause.** A load lists its giants in the registry, and the next load only added to that list. In a typed graph the top bits of an id are its type.
An earlier giant could be of no type, and then every snapshot counted as damaged.

**Fix.** A load begins by emptying the list. It names the revision that it saw before it began, so one that is paused cannot empty the list of a later load.

**Test.** `test_the_giants_of_a_failed_load_are_not_split_in_the_next` in `tests/cluster/loading/test_loading.py`.

**Cost.** One more read of the registry in a load.
