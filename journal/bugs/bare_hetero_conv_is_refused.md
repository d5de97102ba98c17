# A `HeteroConv` by itself was refused

**How it showed.** `serve(HeteroConv(...), data)` failed with "'method' object is not iterable". `4293658` served it.

**Found by.** A tester of the models.

**Cause.** Optional arguments are now given whatever the example has under their names. For `size`, PyG's `collect` finds a method.

**Fix.** Methods are left out.

**Test.** `test_an_optional_size_is_not_given_the_method_of_that_name` in `tests/pyg/test_own_output.py`.

**Cost.** None.
