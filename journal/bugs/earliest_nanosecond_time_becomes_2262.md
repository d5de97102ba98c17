# Times changed on their way in

**Found by.** The tester of files. The rest came from a test of the property, and from the leads.

**How it showed.** `Timestamp.min` was stored as 2262. A frame whose first time was a `date` lost all times of day, and a number among its times became one. `2026-01-31 12-15` was read as having a zone.

**Cause.** NumPy's casts between units overflow in silence. Arrow casts a column of Python's objects to the type of the first.

**Fix.** Units are converted by integer division. A frame's objects, in a column or the index, are converted one by one before Arrow sees them. A negative zone needs minutes before it.
Text is now read in any order of day, month and year that gives exactly one date.

**Test.** `tests/tables/test_time_columns.py` compares every magnitude of each unit with exact arithmetic, and random mixes of Python's types, for each way in.

**Cost.** A frame's column of objects is converted in Python. Give it the dtype `datetime64` where speed matters.

**Options.** One `31/01` could settle `01/02` elsewhere in its column. But then a row's meaning would depend on where its batch ends.
