# One large delete put a worker in a crash loop

**How it showed.** 400,000 removals, beside an edge type with 256 attributes, took 2.8 GB of a worker with a limit of 1 GiB, at every restart.

**Found by.** The review of `4293658`.

**Cause.** A worker pads each update to the widest attributes. Clients refuse a batch with too much padding, and connectors did not look.

**Fix.** A stream ends its batches within that limit, and `BatchBuilder.take` refuses any that is beyond it.

**Test.** `test_a_transaction_is_split_if_workers_would_pad_it_too_much` in `tests/connectors/test_streams.py`.

**Cost.** With wide attributes, a large transaction is applied in more parts.
