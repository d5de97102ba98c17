# A batch that only the client refused exhausted the workers

**How it showed.** With wide edge attributes, 8 MB of removals were acknowledged, and then took gigabytes in a worker at every start.

**Found by.** The review of `4293658`.

**Cause.** Only the client checked the limit on a batch's padding. Nothing checked a batch before it was acknowledged.

**Fix.** The log's decoder enforces every limit that the client does. A proxy decodes each batch of the write token before it
is stored, and the writer gets `InvalidInput`. The refusal names the checksum of what arrived, so a batch that was damaged on its way is sent again.
Batches that the last release acknowledged are still applied whatever their size, since its connectors could write such ones.

**Test.** `tests/node/proxy/test_appends.py`, and `tests/log/test_size_limits.py`.

**Cost.** One new field in each cut.
