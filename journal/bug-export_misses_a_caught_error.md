# Export misses that a model catches an error at some sizes only (open)

**How it showed.** Two models were exported whose file is wrong at other sizes. One tries `h.view(5000, 8)`, and doubles its rows if that works. The other tries a
lookup of `arange(len(x))` in a table of 5,000 rows, drops the result, and doubles its rows unless that raised. Both were written for the purpose.

**Found by.** A tester of [the fix for hidden sizes](bug-export_misses_hidden_lengths.md).

**Cause.** That fix notices a function that fails in a trial and works on a far larger graph. It does not notice one that works at just one size, or that fails only later.
The lookup is marked as refused, but nothing that is served is computed from it.

**What was considered.** Larger shapes cannot show either: the first fails at those too, and the second fails by its numbers. Refusing every size that is used inside a `try` would close this,
and would refuse models that fall back on another call or catch a lack of memory, which are served rightly. No fix has been tried yet.

**Test.** `test_a_model_that_catches_what_only_another_size_raises_or_does_not_is_refused`, in `tests/pyg/test_decisions.py`, is expected to fail.
