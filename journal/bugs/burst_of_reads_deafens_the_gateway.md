# A gateway heard nobody while it answered a burst of large JSON reads

**How it showed.** 800 reads of 10,000 ids waited for a paused worker, which then went on. Of 346 new callers who asked for a few rows meanwhile, 174 were hung up on or got 503, and one waited 35 s.

**Found by.** A tester of the clients and the gateway.

**Cause.** Rows that came together were all written as JSON in one turn of the event loop, which took many seconds. A new caller's 5 s to show a token, or its timeout, ran out unheard.

**Fix.** Answers of over 2,048 numbers take turns, and each is written 32,768 numbers at a time. Those that fit in one such slice do not queue behind longer ones.
In the same case all 154 new callers were answered, within 0.9 s. The first run had shared its cores with other work. A run like that after the fix failed 2 of 191, and none waited over 2.2 s.

**Test.** `test_rows_that_come_at_once_are_written_as_json_in_turns` in `tests/gateway/test_many_reads.py`.

**Cost.** A read keeps [its room](waiting_reads_fill_the_gateway.md) until its answer is written, so in such a burst other reads of over 1,152 ids wait their turn, and get 503 if their timeout comes first.
And a worker that the burst overloads still has reads [refused](../../docs/client.md#when-there-are-too-many-reads).
