# A record that was compacted after a look ahead was skipped

**Found by.** The tester of the connectors.

**How it showed.** A connector was paused for seconds on a compacted topic with transactions. One committed edge was never added.

**Cause.** A second consumer had seen that offset, and this was trusted for records that the main consumer fetched later.

**Fix.** Before a look, the member takes the records that have arrived. The look counts only up to the last of those.

**Test.** `test_a_record_that_was_there_at_an_earlier_look_is_missed_once_it_is_gone` in `tests/connectors/test_gaps.py`.

**Cost.** In a topic with transactions, one look covers at most 5,000 records.

**Options.** A look at every gap would cost a fetch for each transaction.
