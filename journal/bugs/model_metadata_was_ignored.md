# A model's file could ask for something, and be served without it

**How it showed.** A plain GraphSAGE's entry with `"normalize": true` or `"keep": {...}` loaded, and the key was ignored. So were other metadata entries, the first of
two equal keys, and conventions that this release does not know.

**Found by.** The review of `7adf3aaf`.

**Cause.** The plain form was read with three lookups, while the other two forms were decoded strictly.

**Fix.** All of these are refused by name. The entry `format` is let through, since many tools write `"pt"` there and it says nothing of the computation.
A cluster or a backup may already hold such a file, and must still open. There the ignored keys are dropped before it is read, so it computes what it always did.

**Test.** `test_an_unknown_key_is_refused_at_any_depth` and the tests after it, in `tests/model/test_files.py`.
