# A plain topic's edges lost their times

**Found by.** The second tester of the clients and connectors.

**How it showed.** With `keep`, and an entry that named no `time`, records of 2020 got the clock's time and were served.

**Cause.** Files and tables were searched for unused times, and a topic's rows were not.

**Fix.** Such a record is bad, by the same patterns, until the entry names the column in `time` or `ignore`.

**Test.** `test_a_plain_edges_time_is_not_left_unused` in `tests/connectors/test_times.py`.

**Cost.** A pattern for each unused cell, only with `keep` and no `time`. Such a mapping may need `ignore`.

**Options.** Requiring `time` of every entry would refuse topics of live events that have none.
