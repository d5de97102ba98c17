# No worker with several types of vertex could start

**How it showed.** `up` on a typed cluster, new or made by 0.2.0, ended with "worker-0 keeps failing": `a vertex needs a type`. No data was harmed.

**Found by.** Opening a typed cluster of 0.2.0 with the next release's code, before that release.

**Cause.** The warm-up had gained the removal of a busy vertex, which it built as a client would, with no type.

**Fix.** That update is built like the warm-up's others, from the schema.

**Test.** `tests/dataflow/test_warmup.py` now has a typed model. `tests/e2e/test_types.py` had failed of it too.
