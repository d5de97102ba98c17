# 28,000 plain edges filled a worker of 1 GiB

**How it showed.** Another type of edge had 256 attributes. Follows on 380 distinct pairs were refused after some 28,000. Release 0.1.0 took all 400,000.

**Found by.** The tester of storage.

**Cause.** Every cell has room for the widest attributes, and copies were merged only once they crowded a leaf. So each copy took 1 KB at both ends, made its vertices hubs, and took as much again in their links and in the reserve. The reserve also went by copies, and not by cells.

**Fix.** Where the payload has four words or more, an addition looks for an equal cell and counts itself there. A restore keeps such copies in one cell. The reserve and the caches go by `Partition.cell_count`.

**Test.** `test_copies_with_a_large_payload_share_one_cell_unseen_by_readers_and_restored` in `tests/graph/test_attributes.py`.

**Cost.** With such a payload, each addition searches one block. With eight attributes, applying an update to a partition took 770 and 850 ns in two runs on a busy machine, against 570 and 410 before. Without attributes it was 250 to 290 ns for both.

**Options and wrong guesses.** Merging only when a block is full lets copies fill the slack after each growth, which compounds. Cells of each kind's own width would also shrink distinct plain edges, which are as wide as they were in 0.1.0. That needs another layout for every kernel, and was not built.
