# A resize to four whole copies never got its first snapshot

**How it showed.** Each new worker saved again and again, and no snapshot counted. `resize` waited until its timeout. With three copies it ended after one save.

**Found by.** The tester of the log.

**Cause.** Workers did not give way to each other for a size's first snapshot. A manifest keeps three uploads open, so the fourth closed the first, whose worker began again and closed the second.

**Fix.** They give way, as for any other snapshot. Raising the limit would only have moved the bug to more copies.
Workers that have outvoted another also save at once, but stop after three tries until their next turn, so that race ends by itself.

**Test.** `test_a_new_sizes_first_snapshot_is_left_to_whoever_has_begun_it` in `tests/node/worker/test_snapshotter.py`.

**Cost.** If the saver dies, another begins afresh. If it stalls, they wait 30 s for it.
