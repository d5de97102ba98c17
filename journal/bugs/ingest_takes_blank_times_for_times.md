# Blank text was taken for a time, so old edges counted as new

**Found by** the tester of the clients and connectors.

**How it showed.** With `keep`, a file had an empty `time` beside a `created_at` of 2020. With nulls it was refused. With `""` in Parquet, or a space in CSV, its edges got today's time.

**Cause.** A file counted as having times if any cell was not null, but the conversion takes blank text for no time.

**Fix.** The conversion itself now decides whether a cell has a time.

**Test.** `test_blank_text_is_no_time` in `tests/tables/test_time_columns.py`.

**Cost.** Cells up to the first time are converted twice. That was not timed.

**Options.** Trimming the text would have been a second definition of an empty time.
