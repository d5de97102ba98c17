# One cluster dropped another's slot

**How it showed.** A connector stopped in its first copy, and another cluster then took the slot's name. Started again, the first dropped that slot,
and made its own.

**Found by.** The review of `4293658`.

**Cause.** A bookmark that had claimed the name was taken to own any slot of that name.

**Fix.** The claim is a random number, in the bookmark and in the comment of the staging table, which is made before the slot. A slot without that
table is not dropped.

**Test.** `test_a_cluster_that_only_claimed_a_name_leaves_anothers_slot_alone` in `tests/connectors/postgres/test_slots.py`.
