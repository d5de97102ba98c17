# A forked child could hang in its first call

**How it showed.** One thread read through a relay while another forked. Now and then the child's first read never ended, whatever its timeout.

**Found by.** The tester of the clients.

**Cause.** In Python 3.11, `functools.cached_property` takes a lock that all instances share. The child inherited it as held.

**Fix.** `system/forks.py` has one with no lock, which the five such properties of a client use. The client's other locks are made for each process, or are held across the fork by `NO_FORK`.

**Test.** `test_a_client_has_no_property_whose_lock_a_forked_child_could_inherit` in `tests/test_layers.py`. It reads the source, since the race cannot be timed.

**Cost.** None.
