# `up` started a cluster that refused its first edge

**How it showed.** On 32 cores, `up --workers 2 --memory-limit 800MiB` said that it was serving. The first edge was refused, at 130% of the limit.

**Found by.** A review of the commands, by hand.

**Cause.** Each worker took 15 cores, and the buffers of those alone were more than its limit. `up` never looked at memory.

**Fix.** Without `--cores`, a worker takes at most one core for each 192 MiB of `--memory-limit`. And if a new or empty cluster has a worker without room,
`up` stops it and says why. `init` fails likewise for an empty one. A cluster that has filled up in use still starts.

**Test.** `test_up_starts_no_cluster_that_would_refuse_its_first_edge` in `tests/cluster/test_replacing.py`, and the last in `tests/cluster/test_cores.py`.

**Cost.** A small limit now means fewer cores, unless `--cores` is given. `up` asks the workers once more.
