# A small worker that has just compiled its model can hold back a connector's copy

**Open.** No fix has been tried, and it has no test yet.

**How it shows.** One worker of one core had a limit of 1 GiB, a model with 256 attributes on an edge, and an empty cache of kernels. A connector copied 400,000 rows in
batches of 2,000. One run had 198,000 after 40 s, another only 24,000 after 100 s, and a third had not finished after 150 s. `4293658` had 158,000 after 40 s, and
394,000 after 100 s. With the kernels cached, this release had 374,000 after 20 s. We saw no worker die.

**Found by.** A rerun of `connector_batch_outgrows_worker_memory`, whose set-up timed out.

**Cause.** Not established. Compiling leaves about 275 MiB in the worker, and the larger reserve for a window then brings it to 89% of its limit, where `4293658` was at 81%.
