# One of 950 workers would have refused all additions

**How it showed.** With its share of 300M vertices, a worker counted as using 3,758 MiB, which is over 95% of what a machine of 4 GiB can give it. It was not seen in a run.

**Found by.** Measuring that worker by itself, with `one_of_many.py`.

**Cause.** It reserved a second copy of the hidden row of each of its 9.8M mirrors.

**Fix.** It reserves for an eighth of them, and [gives up its view](../a-reserve-for-mirrors.md) in a window that needs more than is free.

**Test.** The last two in `tests/dataflow/test_withdrawing.py`.

**Cost.** A nearly full worker answers no reads during such a window.
