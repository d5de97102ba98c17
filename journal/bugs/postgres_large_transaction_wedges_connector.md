# One large transaction stopped the connector for good

**How it showed.** An insert of 400,000 rows was refused for ever by a half-empty worker of 1 GiB, which took the same rows in smaller batches.

**Found by.** The review of `4293658`.

**Cause.** A transaction of up to 8 MB was one batch, whatever room the workers had. A bookmarked batch cannot be made smaller, since a paused process
may yet send it whole.

**Fix.** Before a batch grows past 10,000 updates, the stream asks how much room there is, and ends the batch within it.

**Test.** `test_a_transaction_is_split_if_the_workers_lack_room_for_it` in `tests/connectors/test_streams.py`.

**Cost.** Such a transaction is applied in parts. A batch that an earlier release has bookmarked still needs room for the whole, which `resize` gives.
