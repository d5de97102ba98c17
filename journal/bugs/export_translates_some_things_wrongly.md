# Three translations were right only on ordinary graphs

**How it showed.** An R-GCN with its own `aggregate`, a clamped `1 / 0`, and degrees in int16 exported, and were wrong at a hub or
with weights of 0.

**Found by.** The review of `4293658`.

**Cause.** R-GCN and HGT are translated whole, whatever a subclass overrides. No trial had a weight of 0. The dtype of a count was
ignored.

**Fix.** Overrides and hooks within those two are refused, and so are counts in 8 or 16 bits. A model that divides and has
attributes is tried with weights of 0.

**Test.** `test_a_translation_that_is_right_only_on_ordinary_graphs_is_refused` in `tests/pyg/test_own_output.py`.

**Cost.** A hook within R-GCN or HGT is refused even if it only looks.
