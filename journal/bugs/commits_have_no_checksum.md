# One flipped bit in a commit or its answer lost a write

**How it showed.** The guarantees admitted it. With one byte of a commit's sequence changed on its way, the write was
taken for a repeat, acknowledged with the other's position, and dropped. With one bit of the answer changed, the caller
got a wrong position.

**Found by.** The review of `4293658`.

**Cause.** Batches and cuts had checksums. Requests to the sequencer and its answers relied on TCP's 16 bits. So did the
subject that pairs an answer with its request.

**Fix.** Each request and answer has a checksum. A request also has a random nonce, which its answer repeats. A damaged
request is ignored, and a damaged or misplaced answer counts as none, so the request is sent again.

**Test.** `test_a_commit_or_an_answer_that_is_damaged_on_its_way_is_not_believed`, in `tests/log/test_writing.py`.

**Cost.** 16 bytes in each request and answer, and a change to the log's protocol.
