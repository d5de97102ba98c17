# In an overload, one dear update marks reads that it would not mark otherwise (open)

**How it shows.** At width 128, [floods](../runs/overload.md) were 91 to 100% fresh. Among windows of 0.8 s came one of 2 s or more, with no more bytes.

**Cause.** Probably new features for a hub that is far below a giant's million arcs. The pacer prices bytes, and fills each window as far as the usual lags allow. So a second more makes rows stale through that window's end and all of the next.

**Test.** `test_nor_does_a_dear_update_make_rows_stale`, in `tests/log/sequencer/test_pacing.py`, is expected to fail in an overload.

| option, not built | |
|---|---|
| Price each batch by the arcs that it reaches too, which the sequencer already looks up | The likely fix. The windows before and after it would have to be short as well, so such a batch would wait for one. |
| Let the aim fall below 0.8 s | Every window would coalesce less, for the sake of a few. |
