# A slot that was advanced during the first copy lost changes in silence

**How it showed.** The slot was advanced while the copy was applied. The graph had 5,000 of 5,050 edges.

**Found by.** The review of `4293658`.

**Cause.** Its position was read before the copy and judged after it. The server begins at the slot's position if it is asked for an earlier one.

**Fix.** The position is read again once replication has started, when nothing else can move it.

**Test.** `test_a_slot_that_is_advanced_during_the_copy_stops_it` in `tests/connectors/postgres/test_slots.py`.
