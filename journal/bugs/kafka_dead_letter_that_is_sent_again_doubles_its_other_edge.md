# A dead letter that was sent again doubled its other edge

**Found by.** The tester of the clients and connectors.

**How it showed.** A plain topic had two entries of edges. A JSON record was set aside, since one of its two times was too far ahead. When it was sent again, as the manual allows, its other edge was there twice.

**Cause.** Each entry was judged apart, as suits a table's changes. So the record was both set aside and partly applied. An Arrow record was already applied whole or not at all.

**Fix.** The latest time of a plain record is judged before any of its entries is applied.

**Test.** `test_no_entry_of_a_plain_record_is_applied_if_one_is_too_far_ahead` in `tests/connectors/test_time_limits.py`.

**Cost.** A topic with several entries parses its times twice. Such a record's other entries now wait until it is sent again.

**Options.** Applying nothing of any bad record would drop the valid edges of records whose features are null, which the manual says are applied.
