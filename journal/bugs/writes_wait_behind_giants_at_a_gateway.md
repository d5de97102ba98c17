# Eight waiting giants stopped a gateway's other large writes

**Found by.** The tester of the clients.

**How it showed.** With the only worker paused, one caller kept eight giant batches waiting for their turns. Another's plain batch of 3,000 edges got 503.

**Cause.** A write kept one of the eight places for large bodies until it was answered, whatever its size.

**Fix.** It keeps the place only until it is decoded. Then it counts by its bytes, against the same 128 MB that the places allowed.

**Test.** `tests/gateway/test_waiting_writes.py`.

**The limit.** Giants of 128 MB in all still fill that room. Some bound on memory must hold.
