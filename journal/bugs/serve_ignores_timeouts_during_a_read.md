# `serve` ignored a read's `timeout=` while another thread read

**Found by.** The tester of the clients.

**How it showed.** A read of one id with a timeout of 0.05 s waited for all of another thread's read of 2M.

**Cause.** The earlier fix gave up only behind a write.

**Fix.** It gives up behind another read too. A read's own work is still not cut short.

**Test.** `test_a_read_behind_a_slow_read_ends_at_its_timeout` in `tests/pyg/test_serving.py`.
