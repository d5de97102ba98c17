# All blocks would have been copied once they took 51 to 64 GiB

**How it showed.** It has not, since no run had been that large. The whole of Kestrelmart has about 52 GiB of blocks. No release had this bug.

**Found by.** The review of the storage in pages.

**Cause.** A large column reserves 64 GiB of address space, and is copied if it outgrows that. The earlier pool had at most 16 GiB. Blocks have no such limit, and room is made a quarter ahead.
So one edge could have made a worker copy all of its blocks in one window, while readers held the old ones. The reserve knew nothing of that.
With 1,024 attributes a page has 16 MiB, and 32 cores begin about 10 GiB of them for 2,048 lists, so a modest graph could have come to that too.

**Fix.** The blocks reserve twice the machine's memory, and twice the pages that can be spare or only begun.

**Test.** `test_blocks_are_never_copied_however_much_of_the_machine_they_fill`, in `tests/graph/adjacency/test_lists.py`.

**Cost.** None in memory. Other columns keep their 64 GiB, which is a billion rows of 16 floats, or 134M of 128.
