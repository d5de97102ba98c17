# A JSON body took twenty times its size

**How it showed.** By reading. A body of 16 MB may hold 8M zeros, each of which becomes an object. An error could also
quote a whole body, which the gateway kept until the caller read it.

**Found by.** The author of the fixes for the gateway's memory.

**Cause.** The limits on ids and on a batch were checked after decoding, and messages had no limit.

**Fix.** Commas are counted first: a write may have 4M values, and a read 20,000. A message has at most 2,000
characters. The gateway never decompresses a body, and `seen` unpacks to at most 1 MiB.

**Test.** `test_values_are_counted_before_they_are_decoded_and_a_body_is_not_echoed`, in `tests/gateway/test_api.py`.
