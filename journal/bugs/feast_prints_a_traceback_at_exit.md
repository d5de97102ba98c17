# A Feast process that was still connecting printed a traceback as it exited

**How it showed.** Part of a traceback ran into the output of `feast_first_read_ignores_its_timeout`, whose fix had caused it.

**Found by.** A rerun of that script.

**Cause.** The client's exit handler cancels the connection, and the thread that waited for it caught only ordinary exceptions.

**Fix.** That thread ends quietly, and any read that waits gets `Unavailable`.

**Test.** `test_a_process_that_is_still_connecting_exits_quietly`.
