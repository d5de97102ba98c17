# Ordinary columns were taken for times

**Found by** the tester of the fixes to files, before 0.7.0 was released.

**How it showed.** With `keep`, edges without times were refused for order numbers, product codes, large prices and counts, a title such as `iPad 11 Pro 2021`, or a price of 1999 before a quantity.

**Cause.** Only the name `id` kept a column from being judged by the shape of its values.

**Fix.** So do other names of ids, quantities and labels. Timestamps and dates in digits with separators count under any name.

**Test.** `tests/tables/test_time_columns.py`.

## In 0.8.0

**How it showed.** Each batch was judged by itself, so under a neutral name one value could stop a file's batch of one row. A frame's unnamed index of ten-digit ids was refused too.

**Fix.** A batch of fewer than 1,000 rows is refused only if the column also looks like times together with the file's first 1,000.

**Test.** `test_one_number_among_many_does_not_make_a_column_of_times`, and the test after it.

**Not fixed.** The index is still refused, since taking it for ids [made old edges new](unnamed_index_of_unix_times_is_taken_for_ids.md).

**Options.** Judging only the first rows would miss times that begin later. A whole file or frame whose unused numbers all look like times is ambiguous, and is still refused.

## In 0.9.0

The code is unchanged, and no fix can exist. A frame whose unnamed index has such ids equals one whose index has Unix times, in names, types and values. So whatever reads the one makes the other's old edges new.
The caller says which it is by dropping or naming the index. `test_users_say_that_an_index_of_large_numbers_has_ids` shows that, and `test_an_unnamed_index_of_large_numbers_has_ids` is expected to fail.

## In 0.10.0

Closed by [a declared rule](../declared-columns.md). No number is taken for a time. A named column is used or ignored by name, and an unnamed index of numbers passes. The test is `test_an_unnamed_index_of_large_numbers_has_ids`.
