# A new group read a topic again once its writers had been erased

**How it showed.** After `writers forget --erase kafka/TOPIC/0`, a connector with a new `group.id` added every edge again, without asking for `beside`.

**Found by.** Its authors, who left it open.

**Cause.** The source was still known, so it was not checked. A partition with neither a bookmark nor a tombstone is just like one that has been added since, or whose first process was killed before it began.

| option | |
|---|---|
| Ask for `beside` if a known source has no bookmark, as for a slot | A crash between admitting the source and its first bookmark would need it too. And it misses one erased partition among several. |
| Refuse `--erase` for a partition | A command that erases many names would then do nothing. |
| **Forget a partition's name, even with `--erase`** | Chosen. The command says so. |

**Fix.** The tombstone stays, so the partition goes on only from an offset that is known to be right. An `alias` is the way to read a topic again.

**Test.** `test_a_forgotten_partition_goes_on_only_from_an_offset_that_is_known_to_be_right` in `tests/connectors/test_kafka.py`.

**Cost.** 16 bytes for each such name, for good.
