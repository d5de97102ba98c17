# A change that Debezium published twice added two edges

**How it showed.** Debezium goes back to its last saved position after a crash. Each insert that it repeated added another copy of its edge.

**Found by.** The review of `4293658`.

**Cause.** Records were told apart only by their offsets.

**Fix.** Each partition's bookmark holds the highest `source.sequence` and the latest time of a commit. A change that is behind both is
skipped. The rows of one `COPY` share a sequence, and are counted. A second snapshot is a bad record. Only PostgreSQL's changes have a
sequence.

**Test.** `tests/connectors/test_debezium.py`, and `test_what_debezium_publishes_again_is_applied_once` with a kill among the repeats. The
envelopes are written by hand: Debezium itself has not been run.

**Cost.** An envelope of edges is parsed twice.

**Still open.** Repeats from other databases, and from several tables in one topic. Each database marks its place differently, and we have
no real Debezium to learn from: a wrong guess would drop changes. A bookmark has room for one table's progress.
`test_repeats_that_no_sequence_gives_away_are_new_only_once` is expected to fail.
