# Export took the numbers of two types of vertex for one

**How it showed.** Users had a table, and the example had as many items as users. The model added a skip only
`if users.size(0) == items.size(0)`. It was served, and after one more item the rows were off by 4.

**Found by.** A tester of the models, from another's lead.

**Cause.** Two sizes that are equal in a trial counted as the same. With a table, every trial has the example's numbers of vertices.

**Fix.** A size knows the type that it counts. A comparison of two types' sizes is a branch, whose other side is traced too.

**Test.** `test_the_numbers_of_two_types_of_vertex_are_not_taken_for_one` and the test after it, in `tests/pyg/test_decisions.py`.

**Cost.** Where types are equally large, a branch that compares a table's length with its own type's, before the table has been used as rows, is refused.
An `assert` is not.
