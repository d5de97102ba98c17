# A small batch of `clear_edges` took memory for every copy that it matched

**How it showed.** Clearing 5,000 pairs with 1,000 copies each took a worker far past its limit. A removal without a time did the same, though it takes only one copy.

**Found by.** The tester of the engine.

**Cause.** Each stored cell that such a removal matched became a row of over 200 bytes. Slices were cut by their records, and not by what those matched.

**Fix.** The rule is that an addition is priced, and all else works in slices of a fixed size, besides one copy of the longest list, which is reserved.

If too many cells match, `graph/resolve_removals.py` replays the records on one slice of them at a time. A copy that no single removal takes among some copies is not taken among more. So only those that are taken are kept for the next slice, and those that are cleared go at once.

| work | what bounds it |
|---|---|
| adding an edge, setting features | its price at admission |
| removing one named copy | the slice of records |
| removing the oldest copy, clearing | slices of cells, as above |
| removing a vertex | slices of its list. During a resize it took all the arcs from it at once, and is now sliced too |
| expiry | slices of blocks |
| the old lists that readers keep | the reserve, or giving up the view between slices, which clearing now does too |
| all these changes during a save | The queue took any amount for 2 s. Now the window waits while it holds over 32 MiB for each core, and gives the save up after 2 s |

**Test.** In `tests/graph/retention/test_expiry.py`: `test_an_open_removal_takes_no_memory_for_each_copy_that_it_matches`, and the comparison with the oracle, which also runs with slices of nine cells. `tests/node/worker/test_outflow.py` has the queue.

**Cost.** Where over 32,768 cells for each core match, the lists are read twice. Storage that stalls during a flood of changes can hold up a window for 2 s.

**Options and wrong guesses.** Halving the slice of records until it fits does not help with one edge that has millions of copies, and is quadratic for many removals of its oldest. Merging equal rows does not help with copies that differ in time. Neither was built.
