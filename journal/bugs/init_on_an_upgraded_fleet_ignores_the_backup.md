# On an old fleet, `init --graph` said "Serving." and loaded nothing

**How it showed.** An operator restored a backup without emptying the log nodes of a fleet that log format 4 had made. The status was 0, and the graph was as before.

**Found by.** The tester of the operator's tools. It had been a lead.

**Cause.** Such a cluster has no record of its first graph, and `_require_agreement` took that for agreement.

**Fix.** What cannot be compared is refused.

**Test.** `test_init_refuses_a_graph_that_it_can_neither_load_nor_compare`.

**Cost.** The first `init` of such a fleet can be repeated only without `--graph` and `--loaders`.
