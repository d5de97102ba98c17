# `replay` still compiled after `graphtide compile`

**How it showed.** After `graphtide compile`, the cache lacked the kernels of `dataflow/overlays/removals.py`.

**Found by.** A developer.

**Cause.** The command compiled what a worker calls, and only `replay` calls those.

**Fix.** It also calls them, with no events. `up` and workers still leave them out, so they start as soon as before.

**Tests.** `test_it_compiles_what_the_cache_lacks` in `tests/cli/test_compile.py`. `test_each_query_sees_just_the_events_before_it` in `tests/dataflow/overlays/test_history.py` checks that a real replay calls them with no other types.

**Cost.** The command compiles them on one core, after the others.
