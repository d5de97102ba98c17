# A symmetric list was folded for models that take each row for an edge

**How it showed.** With a plain GraphSAGE's file, or an export without an example, `--graph` loaded half of a list that had every edge both ways, and `ingest` refused it.
There (a, b) and (b, a) are two edges, so sums were halved, and a removal of (b, a) found nothing. No release had this.

**Found by.** Comparing the change with the contract.

**Cause.** Folding asked whether messages go both ways. Removals ask whether the kind is in `Schema.undirected_kinds`, which is narrower.

**Fix.** Folding asks that too.

**Test.** `test_messages_both_ways_do_not_make_a_pair_one_edge`.
