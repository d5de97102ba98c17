# A restored cluster refused a slot for edges that it had never had

**How it showed.** A slot had followed only vertices' features. A cluster that was restored from a backup then refused every new slot with edges.

**Found by.** A tester of [the fix for a new slot or group](connector_with_a_new_name_doubles_its_edges.md).

**Cause.** A backup without claims was taken for an earlier release's, which names no edges. And one with any claim was trusted for all its streams, even those that
only an earlier release had followed. So their edges could be doubled.

**Fix.** Each slot, and each group for each topic, leaves a receipt once it has its claims. A restored cluster doubts just the streams that have none.

**Test.** `test_a_backup_may_hold_unclaimed_edges_only_from_a_stream_without_a_receipt` in `tests/connectors/test_streams.py`.

**Cost.** One more of the 100,000 names for each slot or topic, and a request or two whenever a stream is opened.

**Since replaced.** Claims, receipts, `apply_again` and their tests are gone. [A new source now names the others](../naming-the-other-sources.md).
