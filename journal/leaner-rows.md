# Leaner rows: what was worth its CPU

## The problem

A sample had shown that a listing's hidden row could go from 23.2 bytes to 17.2, with ids as gaps, one check for a chunk, and Rice codes. We wanted that at no more CPU.

So we first priced a byte. Each is sent once and received once, which the fleets' tunnel charged at 3 to 5 ns. At 400,000 updates a second, one of 950 workers takes 174,000 rows in a window,
and 63 ms of CPU, and about 35 to 45 ms more in the tunnel. **All six bytes are 3 to 5 ms of those 100.** In [the model](runs/a-thousand-small-nodes.md), a fifth fewer bytes at no cost
take 0.02 to 0.06 s off the median lag, and 0.1 to 0.2 s off the worst.

## Options

Only the last was built. The others' costs are estimates.

| option | saves, for a row | costs | verdict |
|---|---|---|---|
| Gaps between sorted short ids | 0.7 bytes | a sort | A sender has only 180 rows for each receiver, so a gap still has 26 bits. |
| Gaps between the owner's numbers | 2 bytes: 6 to 10 ns | a second index, of 80 MiB | The worker [has no room](a-reserve-for-mirrors.md). |
| Gaps between small handles, for busy vertices only | 2.5 bytes: 8 to 12 ns | a cache miss of about 10 ns, and a table to keep in step with every owner | It breaks even. |
| Rice codes | 2 bytes | Fields are now read 16 at once. Rice codes are read one after another, in perhaps 25 ns. | It loses. |
| One check for a chunk | 1.2 bytes on average, which is 1% of a window | nothing | See below. |
| **Features counted from 2^-12, and no mask for a whole row without zeros** | 10 of 73 bytes, for a whole row of features | none that we could measure | Built. |

**One check for a chunk is sound only if the receiver holds every row's base.** A vertex with over two arcs for each worker is sent to all, needed or not, and by our count those are two rows in five.
They would keep their own checks, unless we kept exact audiences for them. And a chunk's rows would be written before they had passed, or else decoded twice. For 1% we kept the simpler promise.

**Features** are two thirds of what a newcomer is sent, and there bytes are most of the cost. A float's exponent has eight bits, and features seldom use more than four.
The code is one-to-one on all bit patterns, so other magnitudes merely take up to 32 bits. A newcomer among 950 receives 913 MB where it had 1,011, and sends 589 where it had 645.

So hidden rows are as large as they were. With 125 workers, where a worker takes three times the rows and has cores to spare, the handles and the shared check might pay.
