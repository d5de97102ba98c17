# A snapshot that was smaller than expected had no copies that counted

**How it showed.** Where a graph's snapshots were expected to take over 4 GiB, and took less, `status` counted 0 of 3 copies after each save, until stores had moved them.
`ready` and `resize` waited meanwhile. Nothing was lost. The estimate counts features for every vertex, so it is far too high where most have none.

**Found by.** Reading the change to streamed snapshots, before its release. The test then showed it.

**Cause.** A stream's stores are chosen before its size is known, by the estimate. Its copies were judged by the real size, for which other stores are right.

**Fix.** The catalogue keeps the estimate, and the larger of the two sizes says where a snapshot belongs. Stores that suit a small graph also suit a large one, so an estimate that is too low does no harm.

**Test.** `tests/snapshots/test_placement.py`.
