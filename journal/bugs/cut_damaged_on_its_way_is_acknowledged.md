# A cut that was damaged on its way lost an acknowledged write

**Found by.** The tester who checked a record of requests against the promises.

**How it showed.** In a cluster without TLS, one bit of a cut changed between the sequencer and a log server, in a way that TCP's checksum misses. The write was acknowledged, its edge was gone, and the log stopped as rolled back.

**Cause.** The sequencer took the server's confirmation for proof that its own cut was stored. Every reader took the record for garbage, and then met a cut that followed an unknown one.

**Fix.** The sequencer answers only once it has seen its cut come back from the log. As a rule the stream's announcement brings it, which is sent before the confirmation. Otherwise it reads the record.
If that is garbage, its term ends as if another had taken the place, and the writers send their batches again.

**Test.** `test_a_cut_that_was_damaged_on_its_way_acknowledges_nothing`, in `tests/node/sequencer/test_fencing.py`.

**Cost.** The active sequencer receives each cut once more, as the standbys do. In 900 appends to an idle log, the announcement never came after the confirmation.
