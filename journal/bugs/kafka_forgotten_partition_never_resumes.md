# Forgetting idle writers stopped a Kafka connector for good

**How it showed.** After `writers forget --idle-hours`, a quiet partition's next record stopped the connector at every start, also with the
setting that it advised.

**Found by.** The review of `4293658`.

**Cause.** The bookmark went with the name, and the connector began again at sequence 0, which the tombstone refuses.

**Fix.** `--idle-hours` spares connectors. One that is forgotten by name goes on above its tombstone, from the group's offset. Each commit
to the group carries its batch's sequence, so the connector knows whether that offset is the last. If it is not, it stops until the offset
is set by hand and `start = "committed"` is given.

**Test.** `test_a_forgotten_partition_goes_on_only_from_an_offset_that_is_known_to_be_right`.
