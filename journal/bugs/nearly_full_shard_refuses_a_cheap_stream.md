# A nearly full worker with peers refuses most of a stream that takes no memory (open)

**How it shows.** Near its limit, a worker of a sharded replica has room for only a few thousand additions that are acknowledged and not yet applied. That limits the rate, even if removals give all of it back.

**Cause.** Each such addition is priced at its worst. A whole copy takes more of a stream that has been cheap, since at the worst it can [give up its readers' view](../room-at-the-measured-price.md), and all old lists and rows with it.
A worker with peers can give up only its mirrors' old rows, in the middle of a window that the others go on with.

**Test.** `test_a_nearly_full_worker_takes_more_of_a_stream_that_has_cost_nothing`, in `tests/node/worker/test_capacity.py`, is expected to fail with two workers.

| option, not built | |
|---|---|
| Let the worst case reach 99% of the limit, and not 95% | At 92% that is 2.3 times the room, by arithmetic. The whole copy needed about 50 times. |
| Let it give up its view while it applies updates, and have the replica recover | The likely fix. Its peers would have to hear of that within the window. |
