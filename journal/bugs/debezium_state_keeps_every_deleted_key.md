# Debezium's state kept every deleted key

**Found by.** The author of the stop at unknown keys, by reading.

**How it showed.** The state's file, and its copy in Kafka, grew with all rows that the table ever had.

**Cause.** A deleted key was kept so that its repeats would not be taken for changes of an unknown key.

**Fix.** A deleted key holds the time of its last record. Past a million in a partition, the oldest are dropped from the file and the copy. The bookmark has the latest such time, and an unknown key passes if its change was committed before that.

**Test.** `test_the_oldest_deleted_keys_are_forgotten_and_their_repeats_still_pass` in `tests/connectors/test_debezium_keys.py`.

**Cost.** An index of those keys, made at the first start. Keys that 0.6.0 kept look like living rows without edges, and stay.

**Options.** Keeping no deleted key, and only the time, would let through an unknown key whose change shares a second with a delete.
