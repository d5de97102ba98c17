# With 1,200 writes in flight, less is saved, and refusals come late

**Open.** No fix has been tried.

**How it shows.** Forty clients in one process kept 30 writes of 20,000 rows each in flight, on full cores. In three runs, 58, 38 and 111% as much was
saved as with 16 in flight, and a refusal took up to 8.2 s. At `4293658` it was 62%. Nothing was lost or doubled.

**Found by.** The check of the promises (P38 and P39).

**Cause.** Not known. [A thousand writers](starved-writers.md) on many machines fared similarly.

**Test.** `tests/e2e/test_many_writes.py` is expected to fail, though not every time. It uses two cores: on six it passed.
