# Export took the numbers of two types of edge for one

**How it showed.** A model that asked which of two types has more edges, or divided one number by the other, exported as if they
were always equal.

**Found by.** A tester of the models, in checking [a fix of their own](export_refuses_sizes_that_leave_torch.md), which added the division.

**Cause.** Two sizes that are equal in a trial count as the same. Trials gave types between the same vertices equally many edges.

**Fix.** Each type of edge gets another number. Only a `numel` is divided exactly by a size.

**Test.** `test_the_numbers_of_two_types_of_edge_are_not_taken_for_one` in `tests/pyg/test_decisions.py`.

**Cost.** None.
