# A Feast process that was forked during a read hung for ever

**How it showed.** One thread began a store's first read while another forked. In 6 of 15 forks within a millisecond of that, the child's read never returned, whatever
`timeout_s` was. None of 21 later forks hung.

**Found by.** A tester of [the fix for a fork while connecting](feast_fork_while_connecting.md).

**Cause.** Each read took the store's lock, and that of the future which held its client. A child inherited them as they were.

**Fix.** Each process has its own lock and its own attempt to connect. Once there is a client, a read takes neither. Then none of 109 forks hung.

**Test.** `test_a_process_that_is_forked_during_a_read_inherits_no_lock` in `tests/connectors/test_feast.py`.

**Cost.** None.
