# A few edges with wide attributes took far more memory than was reserved

**How it showed.** 2,048 lists with 3 MiB of arcs, each with 64 attributes, took 460 MiB on 32 cores. The reserve allowed 16 MiB for pages that are only begun, and admission had priced those arcs at about 50.
With 16 attributes they took 162 MiB, and with 256, 915. No release had this bug.

**Found by.** The test of the storage in pages, by measuring the resident memory of `Lists`.

**Cause.** A page must hold the longest block, so it grows with the attributes: 16 KiB with none, and 1 MiB with 64. Each core begins one for each size class, and the system's huge pages made all of it resident, up to 2 MiB.
The reserve assumed pages of 16 KiB, and took every spare page for memory that the worker already had.

**Fix.** Pages of over 256 KiB, which is from 31 attributes on, do not get huge pages, so they take only what has been written. The cases with 64 and 256 attributes now take 11 and 48 MiB.
The reserve for begun pages follows their size, which covers the case with 16, and it does not count on spare pages that may never have been filled.

**Test.** `test_a_few_lists_with_wide_attributes_take_little_memory_on_many_cores`, in `tests/graph/adjacency/test_lists.py`.

**Cost.** With 64 attributes, a change to a list took 830 to 1,150 ns in place of 640 to 850, in three runs on a busy core. Scans took the same.
With 16 it would have been 320 to 410 in place of 240 to 300, which is why those keep their huge pages. Reserving for whole begun pages instead would have taken about 100 MiB for each core.
