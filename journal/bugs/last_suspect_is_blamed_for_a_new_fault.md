# A log node was blamed for another's fault, because it had had the last one

**How it showed.** A node's network was mended, and within a minute another's lost 20% of its TCP. The sound node was called unfit, and
the lossy one went on leading. Writes waited 4.7 s, and once 9.0 s.

**Found by.** The check of the promises.

**Cause.** A change that was never released remembered suspects for a minute, so that [large batches on a narrow link](one_large_batch_on_a_slow_link_stops_all_writes.md)
would not move the leaders each time. When only one link has shown trouble, the two cases look the same.

**Fix.** That change is undone, with its test. A suspect is forgotten 5 s after its fault, as before.

**Test.** `test_a_node_whose_fault_is_over_is_not_blamed_for_that_of_another`.

**Cost.** While one node's link is narrow, each large batch may move the leaders between the two sound nodes.
