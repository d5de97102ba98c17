# A refusal for memory said "at 68% of its limit", and nothing more

**How it showed.** A flood of additions got `Overloaded`, with "worker-0 is at 68% of its limit on memory". The documents say that the graph stops growing at 95%.

**Found by.** The check of the promises (P120).

**Cause.** The refusal was right, and its reason left out why. Additions that are acknowledged and not yet measured are priced at their worst, and those had taken all the room between 68% and 95%.

**Fix.** The worker says how many more additions could take it to 95%. The sequencer adds how many it has accepted since. The client goes on to say what is left, and what the write adds.

**Test.** `test_far_below_its_limit_a_worker_says_how_many_additions_could_take_it_there`, and `test_what_is_acknowledged_takes_room_until_the_workers_have_measured_it`.

**Cost.** The reason is about 150 bytes longer, in the workers' reports and the sequencer's answers.
