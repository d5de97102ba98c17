# Exchanging among a thousand workers

## The problem

Each exchange was a message to every other worker, and a window has four to six of them. Between
our one-core machines a message costs 100 to 300 us of CPU. At 1,000 workers that is about a second
of every window before a single row has moved. Each connection also held a 1 MB buffer.

## Options

| | peers at 1,000 | hops | |
|---|---|---|---|
| everyone to everyone | 999 | 1 | built first; kept for up to 16 workers |
| **a grid** | 62 | 2 | built |
| a cube | 27 | 3 | on paper: saves 35 messages an exchange, about 7 ms, but a buyer's rows are carried a third time |
| edges stored at the crossing of their ends' row and column | 62 | 1 each way | on paper: a tenth of the pushed rows, but a read must then gather partial sums from 17 to 32 workers, and reads are the tighter budget |

## The choice

Workers form groups of consecutive indexes. A sender gives each group's share to one member, who
hands it on. A row goes to a group once, with a bit for each member that needs it. The origin knows
those bits already, so a carrier keeps no state, and recovery did not change.

`benchmarks/dataflow.py --shares 32 --scale 0.05 --rate 2400`, on 14 shared cores, one run each:

| for each worker and window | peers | bytes sent | CPU | wall |
|---|---|---|---|---|
| direct (`--most-direct 32`) | 31 | 285 kB | 16.0 ms | 45 ms |
| grid | 10 | 309 kB | 11.0 ms | 35 ms |

We expected the second hop to double the bytes, and meant to use the grid only above 32 workers. It
adds 8% there, because nearly every row is wanted by several members of each group. So the grid
starts at 17. For one worker of 250 (`benchmarks/one_of_many.py`), a window of 0.7 s brings 16.1 MB
from its own group, and it sends 4.6 MB to carriers.

Groups differ in size by at most one. The obvious layout, full rows and a short last one, makes the
lone member of that last row the carrier for everybody.

A carrier must hold what it is given until the second round. A rebuild would bring it hundreds of
megabytes, so rows go in trips of about 32 MB. One byte, sent only when it is true, says that
somebody needs another trip, and reaches everyone by the same two hops.

## Fewer bytes

After a ReLU about half of a row is zeros. They are left out, behind a mask: 72 bytes become about
43. LLVM's compress and expand are single instructions only with AVX-512, and otherwise a branch for
each lane. A table of 256 permutations does eight lanes at once with AVX2. Unpacking takes 10 to
14 ns a row; the 29 bytes saved cost about 100 ns at each end on the real machines.

Not built: sending differences, which would be about 26 bytes for a hub whose row barely moves.
Recovery rests on rows being values, which can be sent twice. ([We have built it since](fewer-bytes.md).)
