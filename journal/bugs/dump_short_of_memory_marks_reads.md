# A dump on a nearly full worker marks reads and gets writes refused (open)

**How it shows.** At 92% of its memory and 70% of its capacity, a worker's `dump` left 83% of reads fresh, at widths 16 and 128. Single windows took 3.6 and 4.0 s. The answers were right.

**Found by.** `graphtide-lab overload 16-dump-full 128-dump-full`: see [the run](../runs/overload.md).

**Cause.** A dump is of one position, so it keeps the old value of each row that changes meanwhile. It may take four fifths of the spare memory, which here is 2% of the limit.
Once the old rows use that up faster than the dump gets on, it folds without a deadline. Otherwise it would have to be given up, and such a worker could never be dumped.

**Test.** `test_nor_do_many`, in `tests/node/worker/test_chore_deadlines.py`, is expected to fail.

| option, not built | |
|---|---|
| Lend it the memory that is reserved for the dearest window, and give it up if that window comes | The likely fix. That memory must then not count as used, or additions would be refused, and each window would have to check it. |
| Old rows in a mapped file | Folds would wait for the disk, exactly when no memory is left to cache it. |
| Hold writes until the dump is done | Rows stay fresh, but more writes are refused. |
