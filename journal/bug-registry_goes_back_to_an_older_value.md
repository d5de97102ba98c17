# A key of the registry could go back to an older value

**How it showed.** With a key's newest record and the tombstone of the one before it taken out of a
block, the server served the older value, and its copy was called whole.

**Cause.** Copies were compared by their last record and their number of keys, and both were
unchanged.

**Fix.** While any copy is in doubt, each node also adds up the sequences of the values in its
files. Of two copies with the same last record and number of keys, the one with the lower sum is
replaced. A registry that never stands still for a moment cannot be compared in this way.

**Test.** `test_a_registry_that_has_gone_back_to_an_older_value_is_replaced` in
`tests/log/nats/test_rot.py`.
