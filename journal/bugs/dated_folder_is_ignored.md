# Edges in `ds=20200103/` counted as new

**Found by.** The tester of the fixes for files and models.

**How it showed.** With `keep`, they got the clock's time, though `ds=2020-01-03/` was refused.

**Cause.** A bare number is a time only by its column's name, and Hive's usual name for a day was not among those.

**Fix.** It is now.

**Test.** A case of `test_edges_without_a_time_are_refused_if_another_column_may_be_it`.

**Options.** Judging eight digits by their value alone would refuse ids near 20 million.
