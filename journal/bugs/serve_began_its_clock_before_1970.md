# `serve` began a manual clock before 1970

**How it showed.** `serve(clock="manual")` raised `Garbled` if every `edge_time` of the example was negative. No release had it.

**Found by.** Reading the code.

**Cause.** `serve` started the clock at the latest time, whatever that was. A cluster starts it no earlier than 1970, and the dataflow refuses a negative clock as damage.

**Fix.** `serve` now does as a cluster does. See `tests/pyg/test_keep.py`.
