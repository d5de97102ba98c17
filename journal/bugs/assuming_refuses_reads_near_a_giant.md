# `assuming` refuses reads that must scan a giant (open)

**Found by.** The review of the promises, as L20.

**How it shows.** With `serve` and three layers, we assumed one edge at a vertex of 4.4M arcs, and read that vertex. The read raised `Unavailable`, and does so every time. A plain read was answered.
The contract allows only two refusals of `assuming`, and this is neither.

**Cause.** `Assumer.read` plans a whole read in one block of memory, for at most 4,194,304 arcs and 64 MiB of rows in a layer. Windows wait meanwhile.

**Fix.** None, and none was tried. The giant's arcs would have to be aggregated in slices. All slices must see one position, so windows would wait for as long as the giant is large, and other readers' rows could go stale.

**Test.** `test_a_giant_with_more_arcs_than_fit_at_once_is_read`, in `tests/dataflow/overlays/test_assuming.py`, is expected to fail. It lowers the limit.

**Options.** A higher limit only moves the refusal, and takes about 100 bytes for each arc. `InvalidInput` would be a third refusal, and the limit also depends on the worker's free memory.
