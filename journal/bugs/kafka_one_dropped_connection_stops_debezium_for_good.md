# One dropped connection stopped a compacted topic for good

**Found by.** The tester of the connectors.

**How it showed.** Every start stopped with "compaction has removed records", in a topic that was seconds old.

**Cause.** A failed request for `delete.retention.ms` gave 0, which was saved in the bookmark.

**Fix.** A request without an answer is repeated, and the setting is no longer saved. The same test, `is_passing`, makes a member join again when any other request of its own gets no answer.

**Test.** `test_a_setting_is_asked_for_again_unless_it_is_refused` in `tests/connectors/test_topics.py`.

**Cost.** None.
