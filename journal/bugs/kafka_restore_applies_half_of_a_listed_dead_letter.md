# A restored cluster applied half of a dead letter

**Found by.** The tester of the clients and connectors.

**How it showed.** A plain record gave two edges, whose times differed and were both too far ahead. After a restore, with the same dead-letter file, the first edge was added.

**Cause.** A letter names one time, and [only that time was refused again](restore_applies_a_dead_letter_after_all.md).

**Fix.** [A plain record is judged whole, by its latest time](kafka_dead_letter_that_is_sent_again_doubles_its_other_edge.md), which its letter names.

**Test.** `test_a_dead_letter_with_two_times_stays_one_in_a_cluster_from_before_it` in `tests/connectors/test_time_limits.py`.

**Limits.** The entries of a table's row are still judged apart, so a restored cluster may add its other edge early. The table has that row, and its next update adds no second copy.
