# Ordinary columns were taken for times

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** With `keep`, edges without times were refused for order numbers, product codes, large prices and counts, a title such as `iPad 11 Pro 2021`, or a price of 1999 before a quantity.

**Cause.** Only the name `id` kept a column from being judged by the shape of its values.

**Fix.** So do other names of ids, quantities and labels. Timestamps and dates in digits with separators count under any name.

**Test.** `tests/protocol/test_time_columns.py`.

**Still open.** Each batch is judged by itself, so under a neutral name one value can stop a batch of one row. `test_one_number_among_many_does_not_make_a_column_of_times` is expected to fail.
