# A sharded worker reserves for an eighth of its mirrors

## The problem

On paper, compact storage let the whole graph fit 950 nodes of 4 GiB with room to spare. Nobody had measured it. `one_of_many.py` had counted its own arrays and the compiler
with the worker's, so we moved the peers into another process. The worker, with 10.2M vertices and mirrors, then had:

| MiB | 0.3.0 | now |
|---|---|---|
| resident, of which the two rows of each are 1,241 | 2,410 | 2,404 |
| reserved for old rows and lists | 902 | 330 |
| reserved for a window's arrays | 389 | 198 |
| **counted as used**, with a snapshot's queue and the log's batches | **3,758** | **3,000** |

Such a node has 3,983 MiB, of which we expect about 3,500 to be left to the worker, and growth stops at 95% of that. So 0.3.0 would have refused every addition.
Other work of this release has since added 40 MiB.

## Options

| option | verdict |
|---|---|
| Trim the resident state | The largest items after the rows and lists are four of 80 MiB. Not enough. |
| Reserve for fewer rows, and risk being killed | We [did that once](bugs/two_cases_were_beyond_the_reserve.md), and took it back. |
| Give up the view and rebuild, [as a whole copy does](a-bounded-reserve.md) | One worker cannot begin a rebuild in the others' window. |
| **Give up the view, and stop keeping only the mirrors' old rows** | Chosen. |

We had believed that differences need the old rows. Only the *sender* needs them, and it owns one row in 32. A receiver's base is the row that it is about to overwrite.
So a mirror's old row serves only readers and deltas. Without it the layer scans every list, which gives the same bits, and sends its own differences as ever. No peer has to know.

An eighth covers one celebrity, which changes about a tenth of the rows, and giants come one at a time. A window may use all free memory besides, which here would hold about half of the rows.
Below 1.5M mirrors at width 16 the reserve is whole, as before. Old lists are still reserved in full.

## Checks

216 trials of the simulator ran with room for between 0 and about 100 old rows, with crashes, split vertices, threads and attention. None gave a wrong row.
Reading the code found one slip: a worker without a view told the sequencer that it was at position 0.

## The price

A nearly full worker answers no reads during such a window. If a peer is lost in that window, it answers none until the replica has recovered.
