# Can a key of the registry go back to an older value?

**How it showed.** It did not. It was feared, because copies are compared by their last record and
their number of keys, and an older value in the place of a lost one would change neither.

**Found by.** The review of `4293658`.

**Cause.** There is none. A server that starts cuts each stream back to its Raft snapshot, drops all
that the snapshot lists as deleted, and replays its Raft log. So a lost value is either stored
again, or its key is missing, which the count shows.

**Fix.** None is needed. A comparison of the values' sequences was built, never found anything that
the counts did not, and was removed.

**Test.** `test_a_key_does_not_go_back_to_an_older_value` in `tests/log/nats/test_rot.py` puts an
older value back into a block, with a snapshot that covers it and without.
