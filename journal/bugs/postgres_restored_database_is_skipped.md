# A restored database was followed as if nothing had happened

**How it showed.** The database's disk was put back to an earlier copy. The graph kept rows that were gone, and missed new ones.

**Found by.** The review of `4293658`.

**Cause.** The copy has the same id and the slot, and gives the same LSNs to other changes. Only a slot that was ahead was refused.

**Fix.** The log must reach the bookmark. The bookmark also holds the LSN and time of the last commit that it followed. If the slot is behind the
bookmark, as after any crash, the connector looks into it, and must find that commit last. So a log that has overtaken the bookmark is refused too.

**Test.** `test_a_restored_database_stops_it` in `tests/connectors/postgres/test_slots.py`.

**Cost.** What lies between the slot and the bookmark is decoded twice on connecting.
