# A repeated write of an Arrow stream was acknowledged without its rows

**Found by.** The tester of the clients.

**How it showed.** `write(reader)` raised `OutcomeUnknown`. The repeat, with the same reader, writer and sequence, saved an empty batch under that pair.

**Cause.** The first call had used up the reader, and an empty batch is valid.

**Fix.** An object that has no length and gives no rows is refused, since it may be either empty or spent. Keeping each reader's rows for a repeat would hold memory for as long as the caller keeps the reader.

**Test.** The last in `tests/tables/test_hidden_values.py`.

**Cost.** A query with no rows must be read into a table before it is written.
