# `ingest` refused a Parquet file with a large dictionary of short strings

**How it showed.** Two million edges had a categorical `id` of 36 characters, which `ingest` ignores. It said that one of the rows would take more than 64 MB.
`4293658` applied the file.

**Found by.** A tester of the fixes for memory.

**Cause.** [The bound on what is read at once](small_file_fills_ingests_memory.md) took each string to be as long as its whole dictionary.

**Fix.** It takes each to be as long as the longest in the dictionary.

**Test.** `test_a_large_dictionary_of_short_strings_is_not_taken_for_a_huge_row`.

**Cost.** None.
