# A client with short timeouts went on refusing writes after an overload

**How it showed.** Up to 8 s after an outage, a busy client's writes got `Overloaded`, for "9% of its limit on memory". Other clients wrote.

**Found by.** The check of the promises.

**Cause.** Once told to wait, one write asks the sequencer again for all the others. Its question ended with its own timeout, so with
timeouts under 50 ms it was never asked. And any later answer replaced the reason.

**Fix.** That question outlives the write that began it. The reason that came with the order to wait is kept.

**Test.** `test_a_writer_in_a_hurry_hears_that_it_need_no_longer_wait`.

**Cost.** None that we know of.
A first version gave every such question a task of its own. The seeded test of an overloaded crowd then failed, so we narrowed it.
