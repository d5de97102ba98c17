# Two commands at once could hide a file from the check for copies

**How it showed.** Three files began alike. `writers forget` of the second was held up while the third was forgotten, or the other way round. The first was then renamed, and `ingest`
applied it again. So it did if it was itself held up in its search, while the second was forgotten.

**Found by.** A tester of the clients and connectors suspected it, and another ran it.

**Cause.** Each command [mended the chain](forget_races_ingest.md) by a list from before it forgot anything. So one led an alias to the file whose link the other erased.
And a search took a link that had just gone for the end of the chain.

**Fix.** The command forgets first, and then looks. It leads every alias past all the writers that are gone, whoever forgot them, and looks again. It drops a link only when nothing
leads there. So it also finishes the work of a command that was interrupted. A file takes its writer's name before its alias, and a search is repeated until it finds the same twice.

**Test.** `test_files_that_are_forgotten_at_the_same_time_hide_no_other` and the test after it, in `tests/connectors/test_ingest.py`.

**Cost.** `writers forget` reads the list of writers two or three times instead of once. `ingest` makes a few more requests for each file.
