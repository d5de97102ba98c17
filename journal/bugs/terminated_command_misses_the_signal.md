# A command that was terminated could end with a traceback, or go on

**How it showed.** In CI, once, a Kafka connector that got SIGTERM ended with status 1 instead of 130. That run kept none of its output. With the signal sent at chosen places
in a running connector, 6 of 150 ended so, in `SystemError`. Of 620 sent at random times while one started, one ended in `RuntimeError`, and one was ignored.

**Found by.** `test_a_member_that_is_asked_to_stop_hands_its_partitions_on`, in `tests/connectors/test_kafka.py`.

**Cause.** The signal raised `KeyboardInterrupt` in whatever code was running. Kafka's library loses an error that is raised in its callbacks for logs and errors, and raises `SystemError`.
The [look into gaps](kafka_compaction_is_hidden_by_a_new_policy.md) had made those callbacks frequent. Python itself drops an error in a finalizer, and wraps one in `__set_name__`.

**Fix.** The handler notes that the signal came, so either of those errors then ends the command as interrupted. An interrupt that Python drops is raised again.
Of 375 more signals at chosen places, all ended with 130.

**Test.** `tests/cli/test_interrupts.py`. The test that found it is unchanged.

**Cost.** None.
