# A second `init` made workers skip acknowledged batches

**How it showed.** A first `init` refused a graph, and advised a higher `--feature-limit`. After the second, workers dropped every
batch that used it, edges and all. Rows were fresh, and `status` was healthy. With a model of another width they dropped every
batch.

**Found by.** The review of `4293658`.

**Cause.** Each `init` overwrote the description, and workers had read the first. The feed skips what its schema refuses, and only
logged that. A repeated `init` of a loaded cluster ignored its options.

**Fix.** A load writes the description under its own number, and never over that of a later load. Only the last load to begin can
succeed, so the description is final once there are replicas, and readers wait for that. A repeated `init` compares its options
with the cluster's. A worker records a skipped position in the registry before it passes it, and `status` is degraded until an
operator dismisses that.

**Test.** `tests/cluster/test_identity.py`, and `test_the_description_that_is_read_is_that_of_the_load_that_counts` in
`tests/log/test_registry.py`.

**Cost.** The description has three more fields, and the registry one more key. Connecting takes one more read of the registry. A
batch that cannot be applied holds its worker up for a write to the registry.
