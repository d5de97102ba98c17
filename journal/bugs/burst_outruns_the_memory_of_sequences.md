# A burst made the sequencer forget its own first writes

**How it showed.** With 40,000 writes in flight and one failover, hundreds raised `OutcomeUnknown` long before their
timeout, and repeating them raised `InvalidInput`.

**Found by.** The review of `4293658`.

**Cause.** The sequencer remembers a writer's 8,192 highest sequences. Nothing kept a client's later writes from pushing
out those that it was still retrying.

**Fix.** A client knows each writer's oldest open write. An automatic writer begins a new session rather than get 8,192
ahead of it. A named writer's later writes wait for it.

**Test.** `test_a_burst_does_not_outrun_its_first_writes`, in `tests/log/test_repeats.py`.

**Cost.** One client has at most 8,192 writes of one name on their way. A large burst takes a few more sessions.
