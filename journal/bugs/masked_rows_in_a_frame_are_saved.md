# Masked features in a data frame were saved

**Found by.** The tester of the fixes for the operator's tools.

**How it showed.** A frame's cells were rows of a masked array, and -999 was saved from under the mask. A masked array with named fields raised `TypeError`.

**Cause.** Arrow ignores the mask of an array in a cell. The check of masks assumed plain flags.

**Fix.** Such a cell is null, and such an array is `InvalidInput`.

**Test.** `test_a_masked_row_in_a_frame_is_null` and the one after it, in `tests/tables/test_hidden_values.py`.

**Cost.** One pass over each of a frame's columns of Python objects.
