# Relays that were cut off from the workers stopped all reads

**How it showed.** With every relay on one machine, and that cut off from the workers alone, no read was answered, and `status`
was healthy.

**Found by.** The review of `4293658`.

**Cause.** A client went to the workers only if no relay was connected.

**Fix.** It counts, for each partition, how long the relays have failed to bring any of its rows. After 0.4 s it also fetches just
those rows itself (`client/read/detours.py`), until a relay brings one. A relay reports the partitions that it cannot reach, and
`status` names it.

**Test.** `test_reads_go_round_relays_that_are_all_cut_off_for_as_long_as_they_are` in `tests/client/test_relays.py`.

**Cost.** While a partition has no worker, clients of relays each keep trying that partition's addresses too.
