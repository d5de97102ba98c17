# Files of earlier releases still averaged a GCN's self loops

**How it showed.** A weighted GCN that `4293658` had exported was 0.17 from PyG at a vertex with three loops.

**Found by.** The developer of [the first fix](gcn_averages_the_weights_of_self_loops.md).

**Cause.** The mean is written out in the file's operations.

**Fix.** `model/migrations.py` puts the heaviest loop in its place when such a file is read. A program that was written by hand, and
so has no name, computes what it says.

**Test.** `test_a_weighted_gcn_that_an_earlier_release_exported_takes_the_heaviest_self_loop` in `tests/dataflow/test_models.py`.

**Cost.** On an upgrade, the rows near such a vertex change, under the same model's name. The lab's oracle still reads the mean
from such a file.
