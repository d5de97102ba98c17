# A load cut off a file that was replaced

**Found by.** A review, with a mock of S3.

**How it showed.** An export job replaced `edges/orders.csv` after a loader had listed it. The last rows were lost, and half a line became an edge that neither version had. The load succeeded.

**Cause.** Ranges were read up to the listed size, of whichever version was there. On a disk too, a file is opened once for its footer, once for each piece, and by several loaders.

**Fix.** Each range is asked for with `If-Match`, and the answer's tag and size are compared too. The loaders must agree on every object's tag.
On a disk, a loader notes each file's target, size and times before its first read, and checks them once all loaders have read theirs. So all have read the version of one moment. `replay` checks after its last read, and `rollout --graph` after each batch that it reads.
Snapshots needed nothing: their objects are never replaced, and each part has a checksum.

**Tests.** `tests/cluster/loading/test_download.py`, `tests/cluster/test_table_rollout_files.py`, and `test_a_file_that_changes_between_two_reads_fails_the_load`.

**Cost.** Two `stat` calls for each file and loader. A `chmod` or a new hard link during a load also fails it.

**Options.** Reading an old version by its id needs a versioned bucket and one more right. Hashing local files would read each once more in every loader.
