# Small totals with an unknown label became an edge

**Found by** a reader of the changes of 0.8.0.

**How it showed.** After `a,1,2` and `b,3,4`, the row `Gesamt,4,6` was an edge, with status 0. 0.7.0 refused it.

**Cause.** [A fix](comments_and_chance_sums_stop_ordinary_files.md) took sums under 40 for totals only after a listed word.

**Fix.** No word is needed. A last row of sums is refused if its label is empty, or has three characters besides digits, and the rows just above have no such label.
Labels that differ only in their digits count as one, so `order 10` after `order 9` passes.

**Test.** `test_a_refusal_names_its_cause` and `test_small_ids_may_be_the_sums_of_those_above` in `tests/connectors/test_text_files.py`.

**Cost.** As in 0.7.0, `carol,3,5` after `ann,1,2` and `bob,2,3` is refused until another row comes last.

**Options.** Only its meaning tells `carol` from `Gesamt`, and no list has every language. Refusing all small sums would stop lists such as `1 2`, `2 3`, `3 5`.
